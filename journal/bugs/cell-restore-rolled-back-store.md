# `cell restore` from a rolled-back store referenced freed locations

**Found by** an independent tester of the operator's tools (`cell-restore-rolled-back-store`).

**Symptom.** The store was put back to an earlier copy after a cell had freed 10 locations and was destroyed. `cell restore` exited 0 without
a flag, and 10 keys referenced those locations.

**Cause.** A rolled-back mark agrees with the rolled-back log, and the command read nothing but the store. The
[proof that no fix exists](store-rollback.md) covers only a restore of the region, which has no other input.

**Fix.** Each leader reports the position of its last mark. The control cell stores these each minute, or each quarter of the window, so a
state whose garbage was released precedes the record. If the store's log and marks end before the record, the state is a named loss. The
lost marks are unknown, so a state that is older than the window also needs `--accept-freed-locations`.

| Rejected | Reason |
|---|---|
| Compare wall times | A clock that went back would refuse an intact backup |
| Keep the reports in the leader's memory | A change of leader loses them, and the test restarts every control node |
| Put them in the routing map, which survives `control recover` | Every node would fetch a new map, and the backup would store one, each minute |

**Cost.** One entry of the control cell per interval, with one small record per cell.

**Not covered** until [other nodes kept a record too](rollback-without-control-record.md). The control cell records nothing while it is down, and `control recover` loses the records. See
[the same bug in `cell recover`](recover-trusts-rolled-back-marks.md).

**Test.** `TestCellRestoreFromARolledBackStoreNamesTheLossAndTheFreedLocations`.
