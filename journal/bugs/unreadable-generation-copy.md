# An unreadable copy of the generation kept a node from starting

**Case:** `unreadable-generation-copy`.

**Found by** an independent tester of disks, who zeroed single inodes.

**Symptom.** The node exited with "structure needs cleaning", so all of its cells lost a replica.

**Cause.** Both copies had to open.

**Fix.** An unreadable copy is replaced by `generation.N.spare`, because a bad inode cannot be deleted or renamed over.

A read error still stops the start while no copy of the generation is valid: it would otherwise make every replica
suspect.

**Test.** `TestNodeStartsWithOneUnreadableFile`.
