# A rollback of the store was missed directly after a catch-up

- **Found by** an independent tester of backups (`store-rollback`).
- **Symptom.** A backup lagged by more than the window, caught up, and its cell delivered garbage. The cell was destroyed and the store
  rolled back. `cell restore` referenced a freed location without a flag.
- **Cause.** Delivery did not wait for the control cell's record of the backup's end, and one catch-up can release more than a window.
- **Fix.** Only a mark that the leader has offered to the [witnesses](rollback-without-control-record.md) releases garbage. A separate
  task makes that call, so no upload waits for it.
- **Wrong guess.** A record that is merely later than all released garbage is not enough. A store that is rolled back by less than the
  interval still reaches it, and its marks then understate the release to `cell recover`. The release is therefore that of the reported mark.
- **Cost.** Garbage is up to a minute later, or a sixteenth of the window if that is shorter, plus up to 4 s while nodes hang.
- **Tests.** `TestCellRestoreDetectsARollbackDirectlyAfterACatchUp` failed without the fix. `TestOnlyAReportedMarkReleasesGarbage`.
