# One unreadable file kept a node from starting

**Found by** an independent tester of disks, who zeroed single inodes.

**Symptom.** The node exited with "structure needs cleaning", so all of its cells lost a replica.

| Case | Cause | Fix |
|---|---|---|
| `unreadable-manifest` | Only a wrong checksum counted as damage | `ReadChecksummed` reports `EIO`, `EUCLEAN` and `EBADMSG` as damage too, for every small file |
| `undeletable-old-replica` | The start required the deletion of leftover directories | A failed deletion is ignored, and repeated at the next start |
| `unreadable-generation-copy` | Both copies had to open | An unreadable copy is replaced by `generation.N.spare`, because a bad inode cannot be deleted or renamed over |

Other errors, such as a lack of file descriptors, still stop the start: they would otherwise make every replica suspect. For the same reason, so
does a read error while no copy of the generation is valid.

**Test:** `TestNodeStartsWithOneUnreadableFile`.
