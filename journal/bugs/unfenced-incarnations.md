# Discarded incarnations served again

**Cases:** `recover-twice`, `old-incarnation-republished`, `removed-cell-serves`.

Found by an independent tester of the control plane, on real processes.

| Case | How it showed |
|---|---|
| A second `cell recover` from a replica that had missed the first | Both printed incarnation 2. When the discarded nodes returned, acknowledged writes vanished |
| A power loss after a recovery, with the current voters starting last | The control cell routed every client to the discarded majority |
| The discarded majority returns after `cell remove` | It served the removed cell for good |

## Cause

Only a cell's own replicas recorded its incarnation. A recovery derived the next one from whichever replica answered, and an old
replica learned of a later one only by reaching it.

## Fix

Package `fence` keeps one number per recovered cell on every node. A recovery starts an incarnation only after most nodes have synced
it, each for that recovery alone. Gossip compares a digest, so a starting node has its witnesses' fences before it admits a replica.
A replica below its fence becomes suspect, and the control cell ignores its reports. `DeleteCell` archives suspect replicas.

| Option | Decision |
|---|---|
| The incarnation in the routing map | Rejected: `cell recover` needs no control cell, and one wrong map could stop every cell |
| Reserve the number, start the replica, and fence afterwards | Rejected: a crash before the last step leaves two incarnations that can serve |
| Archive a fenced replica at once | Rejected: it can be the only replica from which the next recovery can start |

## Cost

- One synced file write on every node per recovery, and 8 bytes in each gossip message afterwards.
- A recovery that fails after storing its fence must be repeated, even if the old majority returns. The repetition can use those replicas.
- Nodes of protocol version 3 store no fence, and count toward the quorum so that a cell can be recovered during an upgrade. So do nodes
  with empty data directories, which have forgotten earlier fences. A serving leader supplies a fence that is missing.

## Tests

`TestRecoveryFromAReplicaThatMissedARecoveryGetsALaterIncarnation`, `TestDiscardedMajorityDoesNotServeWhileTheRecoveredCellIsDown`,
`TestDiscardedMajorityOfARemovedCellIsArchived`.
