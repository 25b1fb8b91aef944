# An unreadable manifest kept a node from starting

**Case:** `unreadable-manifest`.

**Found by** an independent tester of disks, who zeroed single inodes.

**Symptom.** The node exited with "structure needs cleaning", so all of its cells lost a replica.

**Cause.** Only a wrong checksum counted as damage.

**Fix.** `ReadChecksummed` reports `EIO`, `EUCLEAN` and `EBADMSG` as damage too, for every small file.

Other errors, such as a lack of file descriptors, still stop the start: they would otherwise make every replica suspect.

**Test.** `TestNodeStartsWithOneUnreadableFile`.
