# A bucket restore did not avoid a damaged snapshot

**Case:** `bucket-restore-no-fallback`.

**Found by** an independent tester of backups.

**Symptom.** One flipped bit in a snapshot's file failed `bucket restore`, although an earlier snapshot could serve.

**Cause.** Only verification recorded a wrong checksum as damage, and only the other two restores ran it.

**Fix.** Every download of a file or segment records damage, and a bucket restore searches again while that record
grows. Verifying the chain instead would download the whole cell for one bucket.

**Cost.** A downloaded file is hashed twice.

**Test.** `TestBucketRestoreAvoidsASnapshotWithAFlippedBit`.
