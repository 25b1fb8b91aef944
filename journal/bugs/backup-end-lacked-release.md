# The record of a backup's end lacked the release

**Found by** an independent tester of backups.

**Symptom.** After a rollback of the store, `cell recover` and `cell restore` returned a freed location in two cases:

- A new leader continued the store while garbage was paused, the window was longer, or its first snapshot was unfinished.
  Its marks passed the recorded position, but kept the release of the rolled-back mark.
- The rollback was detected, but had also lost the only record of a shorter window.

**Cause.** The witnesses recorded only the position of the last mark.

**Fix.** They also keep the latest release of the incarnation, and both commands test the state against each record as against a mark.
An intact store has at least that release, so it gets no new refusal. The cost is two integers per record.

**Tests.** `TestRecoveryDetectsARollbackAfterALaterMarkWithoutARelease` and `TestCellRestoreDetectsARollbackOfAShorterWindow` failed
without the fix. The tester also found two mutations that no test detected. Each now fails one:

| Mutation | Test |
|---|---|
| Ignore the control cell's record | `TestControlCellDetectsARollbackAfterTheWitnessesHaveLostTheirDisks` |
| Release garbage before the report is sent | `TestGarbageWaitsForAReportThatSilentWitnessesDelay` |

**Open** (`store-rollback`). A state within the last known window needs no witness, so a shorter window is missed if only silent
witnesses know of it: `TestKnownIssueCellRestoreMissesAShorterWindowThatOnlySilentWitnessesHaveRecorded`. Every answer equals that of
a run without the change. The only remedy, not built, is to refuse every restore while most witnesses are down.
