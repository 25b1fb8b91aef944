# A retried `DeleteObjects` ran again, because two results had one tag

**Case:** `deletion-retry-applied-twice`. **Found by** an independent tester of split buckets, without any fault. With 32 partitions in two cells,
about one repeated call in 2,200 deleted an acknowledged PUT.

**Cause.** The results of one request in different partitions share the request hash, so their tags in the leader's table differ by 19 bits.
`upsert` took an equal tag for a copy, and did not store the second result or displaced the first.

**Fix.** The table only selects the pages to read. `Add` and `Load` index every result. Only the import of a move omits one, after it has found the same
bytes in a page that lasts long enough. Equal tags still count once in the quota, where an error of one does no harm.

| Option | Decision |
|---|---|
| More bits of the content in the tag | It only lowers the rate |
| No search for copies | A span that returns would double its results. See [moves-multiply-results](moves-multiply-results.md) |
| A set of each page's items | Not built. A small bucket has one result in each of many pages, so a move would copy the whole cell's results into memory |
| **Kept:** a cursor in each page that a batch has read | Results return in their stored order, so a comparison is usually the first |

A request is still recognized by a 128-bit keyed hash of its ID and a 64-bit hash of its fields, which both must be equal. Neither depends on the number of
partitions. Storing the ID would add up to 128 bytes to each write, and protect only against a caller that seeks a collision with its own requests.

**Cost.** `BenchmarkFirstAttempt`, which is the work of this package for one write, took 1,550 to 1,887 ns before and 1,627 to 1,766 ns after, in five alternating runs on
shared cores. A first version shared an iterator that was not inlined, and took 1,968 to 2,537 ns with 14 allocations. A move reads one page for each page of results that the destination already has.

**Tests.** `TestResultsOfManyPartitionsSurviveEqualTags` has about 15 pairs of equal tags. `TestRandomDeleteObjectsApplyEachEntryOnce` repeats random batches across
splits, merges, moves, old maps and faults. It has too few calls to meet equal tags. Variants with 48 and 80 partitions and thousands of calls did not end within 7 and 4
minutes of a simulation, the first also with the earlier code, and were dropped.
`TestThousandsOfRepeatedDeletionsTakeEffectOnceWhilePartitionsChange` therefore runs on processes, behind the `long` tag: 6,000 random batches, each sent twice, in 64 partitions during 111
splits, merges and moves. About 9 pairs of equal tags are expected. It passed in 513 s, and failed on the nodes of cc5e1e73 at call 119.
