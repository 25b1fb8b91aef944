# Merges of many partitions ended cursors and refused restores

**Cases:** `many-merges-end-cursor`, `many-merges-refuse-restore`.

An independent tester of the operator's tools merged 17 partitions. `bucket restore` then refused a safe time with "later garbage was delivered", and no flag
lifted that. With 16 it passed. Likewise, the [fix for cursors](merge-ends-feed-cursors.md) left a stopped reader with `CHANGES_LOST` after merges of over 8 partitions.

**Cause.** Both keep a list with one entry for each merged key range, in the bucket record, which every write stores. To bound the record, they joined ranges
and took the higher value. That is safe, but compares the sequences or times of different partitions.

**Fix.** Beyond 8 entries, a list moves to an overflow row of the partition, and the record has a marker of one byte. The row goes when the list shrinks. Three
costs would have grown with the list:

| Cost | Change |
|---|---|
| Each range had all its former histories. Every merge of two histories starts a new one, so that is quadratic | One entry for each ended history, with its keys |
| A read of the feed scanned the stream once for each range | Neighbours whose floors the cursor has passed share a scan |
| Each delivered garbage record encoded all ranges | A batch decodes and stores them once |

**Options, not built.** Higher limits in the record make every write of the partition store up to 1 KiB for each range. A row for each range needs a new key for
each at a split or merge.

**Cost.** After such merges, a read of the feed, a trim and a batch of deliveries each read one more row. An object write does not. This was not timed.
The row needs protocol version 6, so a merge during an upgrade still joins floors beyond 8. Ranges beyond 8,192 are joined too, which bounds the row. A cursor
holds 7,000 partitions.

**Tests.** `TestStoppedReaderSurvivesMergesOfManyPartitions` and `TestMergesOfManyPartitionsKeepTheDeliveriesOfEach` merge 41 partitions. They replace the two tests that
asserted the joined ranges. `TestMergesAtProtocolVersion5KeepTheFloorsInTheRecord` checks the earlier format.
