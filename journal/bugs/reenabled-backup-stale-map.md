# A bucket restore followed the map of an earlier activation

**Found by** an independent tester of the operator's tools, first in random runs (`reenabled-backup-stale-map`).

**Symptom.** `bucket restore` refused a time that `backup status` showed.

**Cause.** The last stored map was from the earlier activation, and named a removed cell.

**Fix.** If the log is missing there, the search starts again in the bucket's current cell.

Writing a map in `backup enable` was rejected, because the backup may belong to another copy of the region. The second
search is safe, since each accepts only a state that proves its ownership at that time.

**Limit.** The restore is still refused if the bucket has moved again and its current cell knew nothing of it at that
time.

**Test.** `TestBucketThatMovedWhileTheBackupWasDisabledIsRestorable`.
