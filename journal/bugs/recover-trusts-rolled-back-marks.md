# `cell recover` trusted the marks of a rolled-back store

**Found by** the developers, by reading [the fix for `cell restore`](cell-restore-rolled-back-store.md), and reproduced in the simulator.

**Symptom.** The only survivor was older than the window, and the store was rolled back to a mark that had released nothing after it.
The plan showed no risk, although the survivor referenced a freed location.

**Cause.** The check read only the store.

**Fix.** Before it relies on the marks, it asks the control cell for the recorded end of that backup. Marks that end earlier prove nothing,
so the recovery needs `--accept-freed-locations`.

**Cost.** One call between nodes. Such a recovery waits 5 s for a control cell that does not answer.

## Without a record (`store-rollback`)

Take a run in which the cell's voters are destroyed at time T, and one in which they run on, free locations and are destroyed, and the
store returns to T. If the control cell is down from T on, or all its replicas are lost afterwards, and the region has no other cell,
then every surviving disk, the store and the clock are equal in both. `cell recover` and `cell restore` must succeed in the first run, so
they do in the second. To refuse both is the [failed attempt](store-rollback.md) that requires the flag for every old backup. The same holds
for the marks since the last record, of at most a minute, and for a record on nodes that do not answer.

The proof does not cover a region with other nodes, which [now keep a record too](rollback-without-control-record.md).

**Test.** `TestRecoveryDoesNotTrustTheMarksOfARolledBackStore`.
