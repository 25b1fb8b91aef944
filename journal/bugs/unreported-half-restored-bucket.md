# The status did not show a half-restored bucket

**Found by** the developers, as a limit of [an earlier fix](backup-ends-within-restore.md).

**Symptom.** If a backup ended within a bucket restore, only the output of `init --from-backup` named the bucket. After `cell restore`, the
status named it only once its time would have expired, by default after a day.

**Cause.** The only report came from the expiry of the region's own backup.

**Fix.** Each leader reports its buckets whose restore has begun, and neither runs nor has finished, as `restore_unfinished`. It reads only the
buckets that have a file in `restores/`, and those that `init` has listed in the retention settings. Both follow a bucket through a move.

A scan of all bucket records in each term was rejected, because it would follow every election and restart.

**Cost.** One listing per cell every 30 s while the backup is enabled, and one routing key in the settings for each inherited restore.

**Tests.** `TestRestoredRegionNamesAndFinishesAnUnfinishedBucketRestore`, `TestRestoredCellReportsAndFinishesAnUnfinishedBucketRestore`, and
`TestInheritedRestoreIsRefusedOnceItsSourceIsRetired` for the remedy once the restore is refused.
