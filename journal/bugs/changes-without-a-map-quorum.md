# Recoveries missed changes from the small side of a partition

**Cases:** `control-recover-forgets-cell`, `cell-id-reused`, `two-owners`, `empty-against-plan`, J3, J4.

Found by independent testers of the control plane and of the operator's tools, on real processes.

| On the small side | Then on the large side | Result |
|---|---|---|
| `cell add` | `control recover` | The new cell left the map, and half of the buckets were unreachable |
| `cell add` | `control recover`, `cell add` | Two cells had one ID, and the replicas with the data were deleted |
| `bucket move` | `cell recover` of the source | Two owners |
| `bucket move` | `cell recover` of the destination | The bucket was lost, and the plan did not name it |

## Cause

A recovery reads the newest map of most nodes, and relies on it for every cell and move. The control cell sent a map only to the nodes
that it reached, however few.

## Fix

A move, the creation or deletion of a cell's replicas, and `cell repair-spans` proceed only if the nodes that lack the current map are
too few for either kind of recovery. A node counts only if the map is on its disk, and the leader has its fences. A recovery gets each
node's map version with the answer to its [fence](unfenced-incarnations.md), and plans again if it has missed a change. So either the
recovery sees the announcement, or the control cell sees the fence.

Refusing `cell recover` while any other cell is unreachable was rejected: cells that share nodes are lost together.

## Cost

These changes wait while most nodes, or most nodes outside the control cell, are unreachable. Repairs, drains and data calls do not.
The quorum is over the nodes in the map, so removing nodes that still run behind a partition weakens it.

## Tests

`TestCellIsCreatedOnlyAfterAQuorumHasStoredItsID`, `TestMoveStartsOnlyAfterAQuorumHasStoredItsAnnouncement`,
`TestMapQuorumIntersectsEveryRecovery`, `TestStoreReportsAndRepeatsAFailedWrite`. `TestRecoveryLosesNoBucketToAMoveOnTheSmallSide` and
`TestControlRecoveryLosesNoBucketToACellAddedOnTheSmallSide` run the four rows above to their end, and read every acknowledged write.

The four cases also ran on real processes, changed to expect the wait. Each ends within 2 minutes.

| Case | Third release | Now, and with the change before the partition |
|---|---|---|
| Move, then `cell recover` of the source | Two owners; 3 of 8 reads lacked a write | Every write is read, except one on the discarded side that the plan names |
| Move, then `cell recover` of the destination | 4 of 4 reads failed | Every write is read |
| `cell add`, then `control recover` | 24 of 40 reads failed | Every write is read |
| The same, then `cell add` | 18 of 48 reads failed | Every write is read |

On the small side, `bucket move` and `cell add` print how many nodes lack the map and the remedy, and exit 4 at `--wait-timeout`. The move
stays announced, and no replica of the new cell exists. In the last case the large side waited too, until `node remove` of the destroyed
control nodes.
