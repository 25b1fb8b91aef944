# The second range cache, and batch deletions

**Problem.** [storage-mechanisms](storage-mechanisms.md) removed the range cache because `standard` gained nothing from it. Three other workloads lost:
emptying a bucket from its start, delimiter listings, and listings alone. Deleting versions in batches had also become twice as slow.

## Options

Only the last was built.

| Option | Weakness |
|---|---|
| Remember only the empty ranges | Does nothing for a delimiter listing, whose cost is a seek in every level for each common prefix |
| Cache pages, and invalidate them by prefix | With five writes per listing, few pages survive |
| Cache only the tables' part of a range | Valid until the next flush, and Pebble has no iterator over its memtables alone |
| Restore the first cache | It searched a tree for every write, and refused a scan that 2,048 writes had overtaken: the slow scans that need it most |
| **Ranges grouped by bucket, each group with a log of writes** | Chosen |

A write is one hash lookup and one append. The next scan of that bucket delivers the log. A scan that fills the cache holds a position in the log, and
receives the writes that overtook it. A range is admitted at its second miss, which replaces the first cache's credit rule and its threshold of fullness.

## Results

A fresh 32-core AMD EPYC VM with TLS. The builds ran at once on ten cores each, which rotated over three runs; all had the client of 4b33124. c01a263 also has
the event loop and quorum reads. The benchmarks are `Interfaces` and `EmptyingBucket -large-count 500000` in `test/interfaces`. Times are in ms.

| Measure | 556257d | 4b33124 | c01a263 |
|---|---|---|---|
| 1,000 common prefixes of a million keys, p50 | 1.0, 1.0, 1.1 | 4.7, 4.0, 4.9 | 0.9, 1.0, 1.0 |
| Page of 100 at saturation, µs of CPU | 69, 65, 67 | 96, 93, 92 | 68, 62, 65 |
| Emptying a bucket of objects: LIST p99 | 8.9, 7.4, 7.4 | 51, 49, 51 | 13, 11, 11 |
| … DeleteObjects p50 | 6.6, 6.5, 5.6 | 11.0, 9.9, 9.6 | 11.6, 10.7, 10.7 |
| … another account's PUT p99 | 13, 10, 10 | 15, 13, 13 | 21, 17, 17 |
| Emptying a bucket of versions: LIST p99 | 29, 29, 31 | 50, 41, 47 | 12, 10, 10 |
| … DeleteObjects p50 | 21, 20, 19 | 44, 36, 37 | 21, 20, 19 |
| … another account's PUT p99 | 26, 25, 24 | 37, 32, 33 | 34, 27, 27 |

Without the request path's changes, the cache took the first LIST p99 from 48, 32 and 46 to 8.8, 8.0 and 8.3, and added about 0.8 ms to each DeleteObjects.
Its gain for `standard` is in [storage-cpu](storage-cpu.md).

At c01a263 each batch held the event loop. Leaving the loop after 256 lookups, or before applying 64 KiB, took the other account's PUT p50 from 9 to 5 ms.
Its p99 became 16, 14 and 13 ms for objects and 22, 19 and 17 for versions; 556257d had 10, 7 and 7, and 23, 23 and 24, in the same runs.

## Batch deletions

The guess was that the index of releases had doubled the time. For versions, reads mattered more.

| Cause | Change |
|---|---|
| Each version ID was looked up as an alias of an import | The slot that the ID names comes first |
| The check for long scans opened an iterator per version, and searched the removed IDs linearly | One scan per key. A view reuses its iterator |
| Each scan in a transaction sorted the writes of all keyspaces | Only those of scanned keyspaces |
| The evaluation repeated the check's scans, which visited the keys in random order | It uses their result. Keys ascend |

The first three took the p50 from 35, 33 and 35 ms to 23, 19 and 23, and were not timed separately. The last took `BenchmarkPurge` from 12 to 17 ms
to 9 to 13 ms over its six shapes, in single runs on a busy machine.

| Rejected | Reason |
|---|---|
| Checking for long scans only during the prefetch | Two pipelined deletions could then cross a million tombstones inside the evaluation |
| Sorting large batches before applying them | Skip-list insertion fell from 1.82 to 0.59 s of a profile, and the sort took 0.98 s: 2% of `BenchmarkPurge` |

Deleting objects without versions still takes 1.8 times as long as at 556257d, probably because each also writes a key to the index of releases.
