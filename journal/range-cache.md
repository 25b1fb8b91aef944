# The second range cache, and batch deletions

> **Superseded in part:** which scans are admitted, by [direct-scans](direct-scans.md).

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

## Deleting objects without versions

These still took 1.8 times as long as at 556257d. Each deletion also writes a key to the index of releases. Those keys begin with a hash, so each costs a search of the
memtable's skip list, where a batch's own keys are adjacent. In a profile, that search was 80% of the leader's added time in `Apply`. A mutation now writes its releases
last and in order. `EmptyingBucket -large-count 500000`, copied to 556257d, in three alternating runs on ten cores of an idle AMD EPYC VM, in ms:

| Measure | 556257d | 7a8cfa2 |
|---|---|---|
| Objects: DeleteObjects p50 | 5.2, 5.1, 4.8 | 8.2, 7.4, 8.0 |
| … LIST p99 | 7.0, 5.6, 5.6 | 8.2, 7.9, 7.1 |
| … another account's PUT p99 | 8.4, 7.0, 6.8 | 12.3, 10.0, 10.3 |
| … its GET p99 | 2.6, 2.5, 2.4 | 4.8, 4.3, 4.1 |
| Versions: DeleteObjects p50 | 15, 16, 17 | 17, 16, 16 |
| … LIST p99 | 25, 30, 28 | 8.7, 7.1, 7.8 |
| … another account's PUT p99 | 22, 23, 24 | 20, 16, 16 |

A batch of 64 KiB or more then began to update the caches and the memtable's filter on a second core, while Pebble inserts it. That requires that no view sees the new
version early, so the writer keeps the previous one open, and views no longer find out which version they read. Opening that iterator costs 0.7% of a one-core node
with 20 replicas. Four alternating runs with 300,000 objects, on ten cores of a loaded machine, in ms:

| Measure | 556257d | Before | After |
|---|---|---|---|
| DeleteObjects p50 | 10.4, 10.9, 10.7, 10.6 | 13.8, 16.0, 15.1, 15.5 | 12.8, 13.2, 12.6, 13.3 |
| Another account's PUT p99 | 17.6, 18.9, 19.1, 17.7 | 23.3, 21.7, 20.2, 20.6 | 17.6, 18.9, 17.0, 18.0 |

Three earlier runs, under a heavier load, gave a p50 of 12.5, 14.7 and 15.6 against 14.5, 15.8 and 15.2 before, and 10.3, 11.7 and 11.6 for 556257d.

**On an idle machine the gain did not show, and the regression remains.** Three alternating runs as in the first table, on another such VM:

| Measure | 556257d | 393d2a1 |
|---|---|---|
| Objects: DeleteObjects p50 | 5.1, 5.0, 5.9 | 8.6, 7.8, 7.7 |
| … LIST p99 | 5.6, 5.9, 6.0 | 8.6, 6.8, 6.8 |
| … another account's PUT p99 | 8.5, 7.3, 7.9 | 12.9, 10.1, 9.7 |
| … its GET p99 | 2.9, 2.6, 2.7 | 5.6, 4.4, 4.0 |
| Versions: DeleteObjects p50 | 15, 15, 20 | 17, 16, 17 |
| … LIST p99 | 29, 27, 32 | 9.2, 7.8, 8.1 |
| … another account's PUT p99 | 23, 22, 24 | 20, 16, 17 |

The change stays for its gain under load, and because views are simpler.

| Not built | Reason |
|---|---|
| Release keys in the order of their object keys | It would remove the search, but needs a new stored format |
| Inserting one entry as several concurrent Pebble batches | A flush between them would make a part of the entry durable |
| Answering before the leader applies the entry | The following listing would wait instead |
