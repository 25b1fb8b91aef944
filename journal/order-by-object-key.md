# Records ordered by object key

## Problem

A partition is a key range of one bucket, and is to move like any span: as one range in each keyspace. Parts and completions were ordered by
upload ID, and releases by a hash of the key. No row of them names its object key. Garbage IDs named no key either, so an acknowledgement
could not select a partition.

## Encoding

| Question | Kept | Rejected, and not built |
|---|---|---|
| The key in a row | The whole shifted key | A prefix of 128 bytes. It bounds the cost of long keys, but a bucket whose keys share that prefix could never split |
| Which encoding a row has | A state in the bucket record, which every write reads anyway: legacy, mixed or ordered. A mixed bucket reads both keys | A flag in the owner. A version's flag byte is full, and an upload of 10,000 parts with a 1 KiB key would need one entry of 10 MB to change it |
| A ranged GET, which reads no bucket record | The manifest is renamed last, so its key tells the encoding of the parts | Reading the record: a follower's GET would wait for every write to the bucket |
| Expiry of completions | A stored cursor cycles through them, eight per completion | An index by time: a second row with the key, which does not divide. Scanning from the completed key without a cursor: descending keys never expire |
| A canceled import | One range deletion if the bucket has no garbage. Otherwise the migration deletes the import's uploads in steps | One range per gap between the garbage's parts, which is unbounded |
| Parts of keyless garbage (format 1) | Renamed under the empty key. `IsOrderedByObjectKey` is false until they are collected | Leaving them: the bucket would be scanned again until then |

The import was the surprise. Its parts had been one range, above a base sequence, and now lie between those of earlier garbage.

## Migration

The leader plans a step from a view, outside the log. A step is a list of pairs of keys, and renames the rows that still exist when it is evaluated.
An outdated or repeated step is therefore harmless. The only other conditions are that the bucket's state and cursor are unchanged, and so is the
cell's ownership.

Only a version, an upload or a garbage item knows the key of a part, so the plan scans those. A completion or a promotion can move an owner
behind the cursor. The end of the scan therefore proves nothing, and the migration ends only on a view without a legacy row. Until then the scan repeats.
One snapshot would need one pass, but would pin the store for hours. A bucket without parts scans only its garbage.

A legacy completion is renamed with the parts of its upload. If those are collected already, nothing names its key, and the bucket waits
up to 24 hours for it to expire. A row without an owner is never deleted, and keeps its bucket unmigrated. No test or fixture has produced one.

The leader finds work in the count that its periodic scan of bucket records already makes, so a migrated cell pays nothing. A span that is leaving
waits, and its next owner continues at the stored cursor.

## Garbage IDs

**Wrong guess:** that protocol version 5 of the record's cell suffices for a longer ID. A node of 6d4c551 validates every ID of a request
before it looks at the owner. It would refuse a request that holds IDs of two cells. The control cell now
adds `is_region_upgraded` to its release limits. A bucket stores the first chunk that was created after that, so the ID of a record never changes.

## Review of the record kinds

- **Found.** A move compared only the versions of the nodes. A cell at version 5 could therefore send a configuration record to one at version 4, whose
  nodes may still return to 6d4c551. By reading, that release would change the versioning without the record, and after the next upgrade `PutBucketVersioning`
  would take the record's value for the current one and change nothing. Each batch now carries the source cell's version, which replaces the check for history IDs.
- **Not found.** Interrupted restores across three imports that permute five version IDs over four write IDs, with deletions of the bucket and the raise
  to version 5: no difference in 2,100 random cases. The test stays.

## Cost

Four pinned cores of a shared machine with a load average of 60 to 1,500, alternately. Times are minimum, median and maximum. They cover the
data model and Pebble, without a log. Most differences for short keys are within the noise.

`BenchmarkCalls`, keys of about 65 bytes, seven runs, in µs:

| Call | Before | After |
|---|---|---|
| GET | 1.8, 2.3, 3.2 | 1.7, 2.1, 3.0 |
| PUT without garbage | 5.7, 6.6, 10.6 | 5.5, 6.6, 8.0 |
| The same in an earlier series | 6.0, 7.6, 10.2 | 6.3, 8.0, 11.4 |
| PUT that releases a location | 9.2, 12.3, 14.5 | 8.7, 10.6, 14.4 |

`BenchmarkMultipartObject`, one call per entry, five runs. The bytes are the entry's effects, of which 8 are new fields of the bucket record.

| Call | Key | Bytes before | After | µs before | After |
|---|---|---|---|---|---|
| PUT that releases a location | 64 | 415 | 481 | 13, 17, 18 | 15, 18, 22 |
| | 1,024 | 2,338 | 3,364 | 22, 23, 30 | 30, 32, 46 |
| `UploadPart` | 64 | 282 | 356 | 18, 21, 24 | 19, 24, 26 |
| | 1,024 | 1,243 | 2,277 | 29, 30, 38 | 39, 46, 52 |
| Completion of 10 parts | 64 | 511 | 742 | 52, 57, 70 | 66, 83, 90 |
| | 1,024 | 2,432 | 5,498 | 73, 86, 111 | 117, 168, 185 |
| Completion of 10,000 parts | 64 | 60,336 | 60,468 | 5,781, 6,180, 9,465 | 4,492, 7,248, 8,060 |
| | 1,024 | 62,252 | 64,312 | 6,365, 6,773, 8,480 | 6,864, 8,765, 9,874 |
| GET of one part of 10 | 64 | | | 18, 21, 26 | 19, 30, 31 |
| | 1,024 | | | 21, 25, 33 | 35, 49, 62 |

| Stored after a flush, per replaced object with its garbage | Before | After |
|---|---|---|
| 10 parts, key of 64 bytes | 1,190 | 1,305 |
| 10 parts, key of 1,024 bytes | 1,385 | 2,437 |
| 10,000 parts, key of 64 bytes | 692,695 | 702,834 |
| 10,000 parts, key of 1,024 bytes | 696,704 | 678,911 |

The keys of that benchmark repeat 32 bytes, which flatters the compression of the long ones. `FetchGarbage/100-pages`, which searches the releases of
each record, went from 10.5, 12.2, 14.9 ms to 8.7, 16.1, 18.0 ms. Shifting eight bytes of a key at once gained nothing that these runs could show.

`BenchmarkMigration` has 200,000 objects, of which 10,000 have 10 parts. Its 110,000 rows took 433 steps, each with 4.1 to 5.6 ms outside the log and 1.6 to
2.4 ms to evaluate and apply (three runs). With the pauses that is at most about 8,000 rows per second and cell. The latency of calls on real nodes during a
migration was not measured.

## Next step: spans inside a bucket

[The records of a partition](partition-records.md) says what was built instead of the inexact counters and the IDs that go to every partition.

In this order. The first three change no behaviour.

1. **Positions.** In `base/routing`, `Span` (`span.go`) becomes half-open over a routing key and an object key. `Contains`, `Covers`, `Intersect`, `Subtract`,
   `SingleKeySpan` (then a whole bucket), `SpanSet`, and `table.findIndex` and `overlayRoutes` follow. `table.appendRoute` must keep a boundary inside a
   bucket between equal owners. `encoding.go` puts such boundaries in a new field. Every use of `Last.Next()` goes: `encodeSpanRange`, `FetchGarbage`, `bucket_cache.go`, `client/list_buckets.go`.
2. **Ranges.** `index.SpanRanges` takes its bounds from `recordKind.order`: the key, the shifted key, or the partition's start. Keyspaces `0x17` and `0x18` mix
   orders, so it must return one range per kind, and the kinds that are `perPartition` need the partition's start in their keys. The alias shares `0x18` with
   the import's records, at the prefixes `0x00` and `0xff`. `journaledMove.containsKey` has a shortcut by routing key, which stays valid. `checkTable`, `checkChanges` and `digest.go` use the ranges.
3. **The partition's record.** `encodeBucketKey` gets the start, which is empty for the first partition, so nothing is migrated. `bucketReader.load`, `Evaluator.batch`,
   `deliveryCache`, `OfferLog`, `rewriteCounts`, `nameCache` and the `Prefetcher`'s hints are keyed by it, and `Scope` carries it. `ScanBuckets`, `ListBuckets`, `SummarizeGarbage`
   and `PlanMigration` scan those records. `advanceCompletionCursor`, `deleteImportedParts`, `clearKeyspace` and `listAbortedUploads` must stay inside the partition.
4. **Ownership.** `State.FindOwned` and `IsFenced` take a position, from `callserver/call.go`, `mutation.Evaluate`, `read.go` and `follower_read.go`. The table of methods names
   each request's key. `ownership/span_table.go` keeps equal neighbours apart.
5. **The split entry.** It requires `IsOrderedByObjectKey` and `is_region_upgraded`, and no incomplete import or restore hold. It copies the partition's records, and marks both sides' counters
   as inexact for `findLatestMarker`, `findReferences`, `findLocationState`, `hasHistory`, `hasKeylessGarbage`, `deleteImportedParts`, `checkNoVersions` and `verifyBucket`.
6. **What still does not divide.** Garbage chunks mix keys, and deliveries are ordered by location. Both need the partition's start in their keys, and a
   background division like this migration, before a partition leaves its cell. `parseAcknowledgedID` already yields the key. `AcknowledgeGarbageRequest.getStartKey` must use it, and
   an ID without one goes to every partition. The cursor of `FetchGarbage` needs the partition's start. Import claims exist only during an import.
7. **Callers.** `client/call.go` and `routes.go`, the listings, `DeleteObjects`, usage, configuration and `DeleteBucket` across partitions; then `backup/bucket_state.go`, `ListRestoredRanges` and `cell/bulk`.
