# A restore revived a canceled import

**Found** by an independent tester of restores. An import into a split bucket was canceled while a later partition's cell was
down. A restore to a time of that outage brought back the partition's hidden versions.

**Cause.** The restore read a later partition's rows without asking whether the bucket existed there.

**Fix.** If it did not, the restore reads the first partition's record of the same time. The rows count only if that has
completed an import under a later revision. Refusing such times instead would have cost the whole outage, and also the moment
between an import's end and its adoption.

**Cost.** One more read of the backup, only in that case.

**Test:** `TestEarlierFirstPartitionDecidesWhetherImportedRowsWereVisible`.
