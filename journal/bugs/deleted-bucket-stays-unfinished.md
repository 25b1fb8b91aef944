# A deleted bucket stayed in the report of unfinished restores

**Found by** an independent tester of the fixes to backups, in [an earlier fix](unreported-half-restored-bucket.md).

**Symptom.** A restored region reported `restore_unfinished` for a deleted bucket for good, and both remedies were refused.

**Cause.** The hold of a restore outlives the bucket, and an inherited one never expires.

**Fix.** `DeleteBucket` marks the hold, so the mark also outlives a new bucket of that name. The report omits such a restore unless it
withholds garbage, in which case its repetition works. Deleting the hold was rejected: a running restore could then not finish.

**Cost.** One read per `DeleteBucket`. **Test.** `TestDeletionOfTheBucketEndsTheReportOfAnInheritedRestore`.
