# A failed disk on a running node blocked drains and repairs

**Cases:** `failed-disk-drain`, `failed-disk-destination`.

An independent tester of disk faults made every I/O of one node fail. Its drain never ended, and repairs that chose it as
their destination made no progress.

**Cause.** A learner on a reachable node had 30 minutes, after which the same node was chosen again. A cell's rebuild in
place also kept the drain from starting its own replacement.

**Fix.** A learner is stuck once it has not answered its leader for 30 s although its node runs. The control cell cancels
its replacement, or gives a rebuild in place another destination in one order, since the cell would repeat a canceled one.
For 30 minutes the node is the last choice for a copy. Stuck learners use none of the copy budget, which the rebuilds of one
disk could exhaust.

A probe file on each disk was not built. It would miss the other reasons for which a node cannot host a learner, such as a
partition from the leader.

**Cost.** A learner that restarts for over 30 s loses its progress. A new control leader forgets the failed nodes, which
costs another 30 s.

**Tests.** `internal/control/failed_disk_test.go`.
