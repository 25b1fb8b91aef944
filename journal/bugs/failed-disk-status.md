# The status omitted the failed disk of a node without replicas

**Found by** the developer who kept [new cells off failed disks](restore-on-failed-disk.md).

**Symptom.** After the file system of an empty node was shut down, `status` printed `HEALTHY`. A spare was thus known to be useless only once a
repair needed it.

**Cause.** A failed disk showed only as quarantined replicas.

**Fix.** Every node already syncs its generation once a second. Its report now has the error of the latest such write, or says that the current one has
taken 10 s. The status shows that as `disk_failed`, unless it shows `disk_full`, and `CellindexDiskFailed` alerts on it.

A periodic `ProbeDisk` was rejected, because it adds writes and finds little more. Placement keeps its own probe, since a report can be seconds old.

**Cost.** One field in the report. A node of protocol version 3 does not set it. A disk that overwrites a file and cannot create one is not reported.

**Test.** `TestStatusReportsTheFailedDiskOfANodeWithoutReplicas`.
