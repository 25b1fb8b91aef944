# An interrupted `init` left cells without replicas

**Case:** `interrupted-init`.

**Found by** an independent tester of node identity.

**Symptom.** The interruption comes after the control cell has started. About 30 of 32 cells never served.

**Cause.** The control cell was created first and distributed the map, which the second attempt took as proof that all
replicas exist.

**Fix.** The control cell is created after every data replica. Creating missing replicas although a map exists was
rejected, because it would return a voter's ID to a node that has lost its disk.

**Cost.** One more phase in `init`.

**Test.** `TestInitResumesAfterTwoDataNodesHaveFailed`.
