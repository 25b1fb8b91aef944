# `status` reported restores as unfinished that were running or had finished

**Found by** an independent tester of the operator's tools, in two cases. The printed command starts a second restore, which deletes the keys written since the first began.

| Case | Cause | Fix |
|---|---|---|
| Every restore of a split bucket was "a mix of two states" while it ran, and raised an alert after a minute | A cell took a free restore slot for a stopped restore, but the first partition's cell is idle while the others work | The directing node reports its running restores, and `status` omits those |
| After a move, the former cell reported the restore for up to 30 s, also once it had finished, and the new cell began as late | Only a timer renewed the report | A change of ownership renews it after 1 s, and the report reads each bucket that has moved to the cell |

Adding "unless it still runs" to the message was the smaller change, but leaves the alert and the decision to the operator. A timeout since the last step would delay every true report.
A bucket that returns into a cell's own range is still found by the scan, within 30 s. A restore that is only reserved is still reported while it runs, with that condition in its message.

**Cost.** Each change of ownership costs one listing of the holds, at most once a second.

**Tests.** `TestRunningRestoreOfASplitBucketIsNotReportedAsAMix` and `TestReportOfAnUnfinishedRestoreFollowsAMove` fail without the fixes.
