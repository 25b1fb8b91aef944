# A recovery leaked the bytes of lost writes in five ways

**Known** from the journal of earlier work. Three had no test. No change below frees a location without evidence that its bucket and
partition have survived.

| Name | Cause | Result | Test |
|---|---|---|---|
| `lost-partition-later-leaks` | One flag said that a partition had been lost, for all later histories, and after a merge for all keys | The record keeps the lost key range, and the last 16 histories in which it has existed since. Their writes are resolved | `TestLostPartitionResolvesTheWritesOfLaterHistoriesAndOtherKeys` |
| `lost-partition-garbage` | A recovery from before a split leaves the upper keys' garbage in another partition's stream | The collector resolves all labels of a new history, so such a location is `UNREFERENCED`. It leaked only if the partition had nothing but garbage, and so counted as lost. A release row now shows that it was not | `TestLocationWhoseGarbageRecordARecoveryHasLostIsUnreferenced` |
| `deleted-bucket-lost-writes` | The gateway could not tell a deleted bucket from a lost one, and saw no history of an absent one | The record keeps the first bucket that the present history has deleted. `ResolveLocation` answers `is_bucket_known`, and the error of `GetBucket` has the history | `TestBucketThatIsDeletedAfterARecoveryStaysKnown`, `TestLostWriteIsFreedAlthoughItsBucketIsDeletedAndCreatedAgain` |
| `label-without-history-id` | A deadline of a lost history can be years ahead | `INVALID_ARGUMENT` asks for the ID, with which the label is resolved. [No other answer is safe](../impossible-index-fixes.md#label-without-history-id) | `TestWriteOfALostHistoryIsNotResolvedWithoutItsHistoryID` |
| `missing-bucket-keeps-bytes` | The bytes of a bucket that was lost as a whole are kept | [They must be](../impossible-index-fixes.md#missing-bucket-keeps-bytes) | `TestBytesOfALostBucketOutliveANewBucketWithItsName` |

| Option | Why not |
|---|---|
| Compare a write's deadline with the time of the loss | A lost history with a fast clock has later deadlines, so restorable bytes would be freed |
| Let a history ID inherit bits from its predecessor | A false match frees live bytes, and merges mix two lineages |
| Keep the deleted buckets of earlier histories too | Built first. A tester noted that a recovery can lose the restore of such a bucket, whose later writes an import still needs |
| Treat every earlier bucket ID as deleted | A recovery can have lost a whole bucket between two that the record knows |

**Cost.** Up to 150 bytes and two keys in the record of a partition that has been recovered, and 8 bytes in any other record with fields of protocol version 6.

In a later check, the tests of the lost range, the omitted history ID, `is_bucket_known` in the gateway and the [abort after a canceled cutover](../impossible-index-fixes.md#demotion-drops-garbage) failed without their fixes, but
two reverted changes passed, and are now detected:

| Reverted change | Why it passed | Test |
|---|---|---|
| The gateway reads the history of an absent bucket | The test created the bucket again | `TestLostWriteIsFreedAlthoughItsBucketIsDeleted` is new |
| A release row shows that a partition has survived | After a forgotten split, the repair takes the lost range from the empty bounds that `InheritRestoreProgress` has stored, so no key counts as lost | `TestLocationWhoseGarbageRecordARecoveryHasLostIsUnreferenced` also checks the flag |
