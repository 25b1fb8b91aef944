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

## The identity, the lock and two more files

A tester of that fix found that `identity.0`, `identity.1` and `LOCK` still stopped the start. A test of the directory's other names added
`audit.log` and a leftover in `restore/`.

- The start repairs a damaged copy of the identity, and the rename over a bad inode failed. Each copy now has a spare too. A copy that missed a
  write can become readable again, so the newest copy counts, and no longer the first.
- A spare that is locked only if `LOCK` fails would admit a second process after a temporary error. Every process therefore locks both files, and
  skips an unreadable one.
- Ignoring a failed deletion in `restore/` was rejected, because a replica could adopt the partly deleted store.

**Cost:** one more empty file. **Tests:** the same one, `TestIdentityChangesBesideADamagedInodeAreKept` and
`TestDirectoryWithADamagedLockFileAdmitsOneProcess`.
