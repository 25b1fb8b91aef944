# `control recover` did not fence the old control cell

**Case:** `old-control-deletes-cells`.

**Found by** independent testers of the control plane and of the operator's tools, on real processes.

**Symptom.** A paused control cell resumed after its replacement, and deleted the replicas of new cells.

**Cause.** `DeleteCell` had no control epoch, and the leader compared its epoch only with its own node's map.

**Fix.** Every call of a round or command carries the epoch, and a node refuses one below its fence. The leader stops
when any report shows a later epoch. A node deletes no cell that its own map lists.

A field for the epoch in each request was rejected: `BootstrapReplica`, `ReconcileMove` and `AssignSpan` lacked it too,
and the next method could forget it again. It is gRPC metadata, checked in one interceptor.

**Tests.** `TestNodeRefusesTheOrdersOfAFencedControlCellAfterARestart`,
`TestLeaderStopsWhenAnyNodeHasALaterControlEpoch`.
