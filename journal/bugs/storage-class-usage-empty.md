# A 33rd storage class ended the usage by class

**Case:** `storage-class-usage-empty`, a limit of the [first design](../front-end-settings.md#usage-per-storage-class) that the review of older wrong answers listed.

A 33rd class in a partition, or a name of over 64 bytes, left the bucket without usage by class until the partition was empty. Deleting the offending object did not help.

**Cause.** The counters are in the bucket record, which every write stores and which must stay small. Beyond its limits they were dropped, and nothing counted them again.

**Fix.** Such a partition gets one row for each class. The leader's migration counts the versions into them behind a cursor, while writes update the rows of the versions
that it has passed. That also repairs partitions that overflowed in an earlier release. A split, merge, import or repair discards the rows, and the count starts again.
None of them waits for it, because the arithmetic of the record is unchanged.

| Option | Why not |
|---|---|
| Higher limits in the record | Every write would store every class, with names of up to 2 KiB |
| Refusing a further class | It breaks existing programs, and a merge or restore cannot refuse |
| Dividing the rows exactly at a split | The split's count and its journal of the upper keys would need rows too. A new count reuses the migration |
| Returning the first 1,000 classes | A part of the classes would look like the whole division |

**Cost.** A write to such a partition reads and writes one or two more rows. `GetBucketUsage` scans up to 1,000, and a page of `ScanBuckets` ends after that many. Each count reads
all versions of the partition within the budget of background work. Other partitions have no further read or write. None of this was timed.

**What remains.** The reply says "unknown" during a count, and while a partition has over 1,000 classes. The classes return as soon as it has fewer. A bounded reply
cannot hold them all, so that would need pages in the API, which were not built.

**Tests.** `class_rows_test.go` in `internal/cell/index` compares the classes with a listing during the count, and after splits, merges, repairs, imports, restores and an upgrade.
The test of that name in the simulation shows that leaders start the count.

**A regression of this fix.** An independent tester of it gave three partitions 700 classes of 2 KiB each. Their sum made a page of `ScanBuckets` exceed gRPC's default of 4 MiB, so the scan never reached
later accounts. The limit of 1,000 now applies to the sum, and a page ends at 3 MiB. The test is `TestScanPageOfSplitBucketsWithManyClassesStaysBounded`.
