# New cells were placed on a running node with a failed disk

Found by an independent tester of the operator's tools. The file system of an empty node was shut down, and three runs of `cell restore`
all chose that node and failed. In the simulated region, `cell add` waited for such a node forever.

**Cause.** Placement is deterministic, and an empty node reports nothing about a failed disk. Only repairs learned of it, from a stuck learner.

**Fix.** `ProbeDisk` has a node create and sync a file. `cell restore`, `cell recreate` and `control recover` probe the chosen nodes and
choose again without those that fail, also in a dry run. `cell add` probes after a failed creation, and plans its cells again. If no other
node fits, the refusal or obstacle names the disk, and `cell add` continues once it works.

Penalizing a node after a failure was rejected: the first command would still fail, `cell recreate` after it had published its nodes, and
a failed staging can also mean a damaged backup. A periodic probe would let the status name the node, but adds writes to every node.

**Cost.** One sync per chosen node. A stalled disk delays the command, and the control leader, by 10 s. A node of protocol version 3
cannot probe, and is chosen as before. The status [now shows](failed-disk-status.md) such a disk too.

**Tests.** `TestLostCellAvoidsFailedDisks`, `TestNewCellAvoidsFailedDisks`, `TestNewCellWaitsForItsOnlyPossibleDisk`,
`TestRecoveredControlCellAvoidsFailedDisks`, `TestDiskProbeFailsOnlyWhileWritesDo`.
