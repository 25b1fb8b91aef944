# An unreadable identity or lock file kept a node from starting

Three fixes came first: for [the manifest](unreadable-manifest.md), [a leftover directory](undeletable-old-replica.md)
and [a copy of the generation](unreadable-generation-copy.md).

A tester of those fixes found that `identity.0`, `identity.1` and `LOCK` still stopped the start. A test of the directory's other names added
`audit.log` and a leftover in `restore/`.

- The start repairs a damaged copy of the identity, and the rename over a bad inode failed. Each copy now has a spare too. A copy that missed a
  write can become readable again, so the newest copy counts, and no longer the first.
- A spare that is locked only if `LOCK` fails would admit a second process after a temporary error. Every process therefore locks both files, and
  skips an unreadable one.
- Ignoring a failed deletion in `restore/` was rejected, because a replica could adopt the partly deleted store.

**Cost:** one more empty file. **Tests:** `TestNodeStartsWithOneUnreadableFile`,
`TestIdentityChangesBesideADamagedInodeAreKept` and
`TestDirectoryWithADamagedLockFileAdmitsOneProcess`.
