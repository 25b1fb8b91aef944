# A discarded majority serves behind a partition

**Cases:** `old-replicas-serve`, J16.

Shown by an independent tester of the operator's tools: a cell's three nodes and a router were cut off, the operator confirmed
`cell restore`, and that router read a stale version. Its acknowledged PUT was missing after the partition. **This is not fixed.**

## Why no fix exists

Compare two runs. In one, the rest of the region has failed, and the cell must serve, because it depends on no other node. In the
other, the rest is cut off and has replaced the cell. The cell's nodes receive the same messages in both, so they serve in both. The
rest likewise cannot tell cut-off nodes from destroyed ones, which it must be able to replace. A lease from the other nodes would
separate the runs, but a failure of those nodes would then stop every cell, and a clock would decide results.

The backup store or a client could carry the fence across the partition. Neither prevents the wrong answers: the store can be down in both runs,
and a client on the old side hears nothing else. Where the old leader does reach the store, the [start of a later incarnation](restore-from-discarded-side.md)
there could end its service sooner. A recovered clone of the region writes the same blob, however, and would stop the original cell. That was not built.

## What has changed

The old replicas used to serve until they reached both a newer map and a running replica of the new incarnation. They now stop when they
reach any node with the [fence](unfenced-incarnations.md). Their writes are archived and reported, and `cell recover --from-archive` or
`cell export-archive` brings them back. `TestPartitionedMajorityIsArchivedWithItsWritesWhenItReturns` checks that, and the expected failure.
