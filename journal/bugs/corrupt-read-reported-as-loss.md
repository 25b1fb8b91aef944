# One corrupted download was reported as the loss of a cell

**Found by** an independent tester of backups, as a lead.

**Symptom.** On real processes, with one bit flipped in the first download of a snapshot, `init --from-backup` exited 3 and proposed
`--accept-loss cell-001:0`. The stored snapshot was intact. By the code, the same fault could make a leader delete an intact routing map.

**Cause.** `readBlob` confirmed damage only by the listed size, which a flipped bit does not change.

**Fix.** `readBlob` hashes each response, and returns `ErrDamaged` only if a second download has the same hash. Otherwise the error is a failure of the store.
`readBytes` then reads again, so the reproduction exits 0. A snapshot's file is streamed to its consumer, so that read fails and the caller repeats it.

**Limit.** The same corruption in two consecutive downloads cannot be told from stored damage.

**Cost.** One more xxHash pass over each download, and one more download of a damaged blob.

**Tests.** `TestCorruptedDownloadOfASnapshotOrSegmentLosesNothing` and `TestCorruptedDownloadOfAFileIsNotDamage` failed without the fix.
