# Tests that failed now and then

Four have their own entries: [a bug of the product](backup-problem-after-outage.md), and the tests of
[Prometheus](prometheus-test-timeout.md), [backup repairs](blob-repair-test-leader.md) and
[`dev`](dev-test-readiness.md).

`TestRestoreIsExactAroundAShortClockJump` failed once, and its output is lost. It passed 120 further runs, and 20 minutes of runs under load.
A second search found no failure either, so the cause is unknown. Keep the output if it fails again.

| Runs | Condition |
|---|---|
| 660 | Six processes on three cores, with 2, 5 or 8 processors each |
| 450 | Random seeds, and the jump delayed at random by up to 1 ms, 100 ms or 10 s, in case it depends on the phase of an upload |
| 30 | The race detector |
| 400 | The code of 645fca9b, which recorded the failure, in case a later fix had removed the cause |

`TestBlastRadius` had calls above 5 s only at a load average of 220 on 32 cores (J42). Its limits are unchanged. The tests on real processes
run after all others, so that those add no load.

`TestImportRefusesALostWriteAfterARecoveryThatAcceptedFreedLocations` failed 5 of 24 runs. If the random hash put both shards of its account in the other
cell, its last bucket moved into the recovered cell only after the recovery, so that span had lost nothing. The test now gives the cell that span
beforehand. With the same assertions it passed 40 of 40 runs.

`TestNoRecoveryMakesAFormerSourceAnOwner/archive` failed in 1 of 7 runs of the whole package, and in none of 30 runs alone. Its setup recovers a
cell from a follower, and was refused because the release limit had passed that follower's state. With the simulation's grace period of 1 ms, one
missed entry suffices, so the refusal was right. Stopping the follower 2 s earlier gave the same refusal. That setup now accepts freed locations,
as the recovery under test already did, and passes with that delay too. No assertion has changed.
