# `control recover` did not fence the old control cell

Found by independent testers of the control plane and of the operator's tools, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A paused control cell resumed after its replacement, and deleted the replicas of new cells | `DeleteCell` had no control epoch, and the leader compared its epoch only with its own node's map | Every call of a round or command carries the epoch, and a node refuses one below its fence. The leader stops when any report shows a later epoch. A node deletes no cell that its own map lists |
| Two simultaneous commands both created epoch 2 | Each derived the epoch locally | The epoch is the control cell's [fence](unfenced-incarnations.md), which a node stores for one command only |
| An endpoint that alone could not reach the control nodes replaced the intact cell | Only the endpoint looked for the voters | Every reachable node looks for them, and most must answer |

A field for the epoch in each request was rejected: `BootstrapReplica`, `ReconcileMove` and `AssignSpan` lacked it too, and the next
method could forget it again. It is gRPC metadata, checked in one interceptor.

**Cost:** two simultaneous commands can both fail. One that fails after storing its fence has ended the old control cell, and must be repeated.

**Tests:** `TestNodeRefusesTheOrdersOfAFencedControlCellAfterARestart`, `TestLeaderStopsWhenAnyNodeHasALaterControlEpoch`,
`TestConcurrentControlRecoveriesDoNotShareAnEpoch`, `TestControlRecoveryIsRefusedWhileOtherNodesReachTheControlCell`.
