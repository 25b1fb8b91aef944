# Operations on a whole bucket did not exclude each other

**Found** by a review and by independent testers of restores:

| Case | Result |
|---|---|
| `recreated-bucket-loses-lock` | The bucket was deleted and created between two partitions of a restore. A version returned with a legal hold that nothing enforced |
| `cutover-strands-restore` | A cutover handed over a mix of two states, which neither region could finish |
| `merge-skips-inherited-restore` | In a restored region, a merge gave a finished partition's result to an unfinished one |

**Cause.** Only splits and merges checked for a restore, and only for one whose time was in the region's own backup.

**Fix.** `checkMayBegin` decides for deletions, imports, restores, cutovers, splits and merges, from one table, which
[the guarantees](../../docs/reference/guarantees.md#operations-on-a-whole-bucket) repeat. An inherited restore counts until its
source is retired. A later partition also requires Object Lock before it writes versions that had it.

A restore that can never finish must not block for ever. It excludes nothing once its backup is disabled, replaced or retired.
A demotion that drops the garbage ends it, and a later restore replaces it.

| Option | Why not |
|---|---|
| Let a deletion end the restore | A later partition can be writing while the first deletes, and a tenant would cancel the operator's command |
| Let a cutover exclude splits and merges | No case needs it, and a standby without a source can withhold for long |

**Cost.** `DeleteBucket` fails with `INVALID_BUCKET_STATE` during an unfinished restore, and a cutover waits for it.
`TestDeletionOfTheBucketEndsTheReportOfAnInheritedRestore` now requires that refusal, and deletes after the retirement.

**Tests:** `TestUnfinishedRestoreExcludesTheOtherOperations`, `TestRestoredRegionFinishesARestoreThatOnePartitionsBackupLacks`.
The case of the merge stopped its restore at the store's hold, which now precedes the checks. The copy that was rerun stops it
at the first restored key.
