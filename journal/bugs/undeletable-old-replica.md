# A leftover directory kept a node from starting

**Case:** `undeletable-old-replica`.

**Found by** an independent tester of disks, who zeroed single inodes.

**Symptom.** The node exited with "structure needs cleaning", so all of its cells lost a replica.

**Cause.** The start required the deletion of leftover directories.

**Fix.** A failed deletion is ignored, and repeated at the next start.

**Test.** `TestNodeStartsWithOneUnreadableFile`.
