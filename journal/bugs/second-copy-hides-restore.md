# A copy of a copy hid a half-restored bucket

**Found by** an independent tester of the operator's tools (`second-copy-hides-restore`).

**Symptom.** A region had [inherited an unfinished bucket restore](backup-ends-within-restore.md), enabled its backup and was lost. The restore
of that backup exited 0 with 164,864 of 400,000 objects, and the `bucket restore` that should finish it was refused.

**Cause.** The staging omitted every restore to a time before the backup was enabled, and an inherited restore read only the last source.

**Fix.** The retention settings name the region in which each inherited restore began. The staging includes those restores, a further copy
keeps the name, and the restore reads that region's backup.

Trying each source in turn was rejected: an earlier source can have run on, and so have another state at that time.

**Cost.** A time and a region ID in the settings for each inherited restore.

**Test.** `TestCopyOfACopyNamesAndFinishesAnInheritedBucketRestore`.
