# The cost of a listing

> **Superseded in part:** the range cache, by [range-cache](range-cache.md).

A page of 100 cost 145 to 166 µs of server CPU, and 22% of a leader under `standard`. In the store, half of that was seeks: one in the
memtable and one in each level, and the same again for every common prefix. A miss in the CPU's caches costs about 250 ns on this
machine. Reading, encoding and encrypting 14 KB of contiguous memory would take an estimated 25 µs.

Unless stated, figures are exploratory, from a shared 32-core AMD EPYC VM. "In the store" is `read-ns/op` of `BenchmarkWorkload` in
`internal/storage`: the read and the marshalling, with 500,000 objects.

## Table format

Variants on different cores differed by 2x from noise alone. So one process held a store for each variant, with the same flush points
and seeds, and they took turns. Single runs, in µs. "Uncached" is 2 million objects with a 24 MiB cache and a warm page cache.

| Data block, index block | Bytes per object | LIST | With delimiter | Uncached LIST | With delimiter | Uncached GET |
|---|---|---|---|---|---|---|
| 4 KiB, 4 KiB (before) | 89.9 | 91 | 230 | 130 | 501 | 20.4 |
| 4 KiB, 256 KiB | 89.9 | 88 | 225 | 126 | 518 | 19.1 |
| **8 KiB**, 256 KiB | 87.2 | 82 | 224 | 98 | 503 | 18.7 |
| 16 KiB, 256 KiB | 85.7 | 81 | 226 | 103 | 582 | 23.4 |
| 8 KiB row blocks | 83.7 | 80 | 253 | 111 | 583 | 20.9 |
| … with MinLZ | 83.7 | 81 | 247 | 112 | 561 | 19.7 |
| … uncompressed | 108.5 | 82 | 225 | 103 | 518 | 17.3 |

We use 8 KiB with 32 KiB index blocks, because a cell larger than memory also misses index blocks. No format comes near 50 µs.

## The range cache

A scan leaves behind the complete contents of the ranges that it covered, each as one buffer. A write is appended to the range that
contains it, and the next read merges it. The cache knows nothing about prefixes or delimiters, so it serves any page of either
listing. A cache of whole responses was not built: every write would invalidate, and only identical requests would hit.

| In the store, three alternating runs, µs | Page of 100 | With delimiter | Whole directory, about 200 |
|---|---|---|---|
| 8 KiB blocks | 78–89 | 171–191 | 123–143 |
| Plus the range cache | 31–37 | 29–32 | 74–86 |
| Plus summaries encoded from stored values, into new memory | 39–42 | 34–39 | 71–84 |
| Plus reuse of that memory after the reply | 29–36 | 32–39 | 61–74 |

In the last two rows the benchmark also decodes each page between reads, which cools the CPU's caches. End to end the encoding gains more:

| LIST alone, `make bench-etcd` on 8 cores in all, 100,000 objects, three alternating runs | Server µs per call |
|---|---|
| Everything | 88, 88, 107 |
| With messages instead of the direct encoding | 98, 117, 116 |
| Without the range cache | 157, 163, 168 |

The aim of 50 µs is met in the store and **missed** end to end. The generator is the limit in these runs, so little is batched: in a
profile the read was 40 µs, and most of the rest was system calls, TLS and read confirmation. A page of 1,000 costs 631 to 640 µs, against
988 to 1,076 without the cache and the direct encoding.

### It can be a loss

With reads on the leader alone, the changes of this entry and of [storage.md](storage.md), without the reuse of memory, took `standard` on an idle
machine from 64,300–71,600 to 78,200–88,100 calls/s, from 37.2–41.4 to 32.8–36.3 µs per call, and from a p99 of 62–76 to 30–34 ms (c87c9ff, three
alternating runs). That run does not separate them.

Once reads were spread over the replicas, the cache cost more than it saved. Each replica searches the tree of ranges for every write, which
takes about 4 µs, and serves only a third of the listings.

| `standard`, reads on all replicas, three runs in rotating order | Calls/s |
|---|---|
| No range cache | 86,100, 88,600, 90,000 |
| Cache kept up to 32 writes per cached range read | 81,800, 82,800, 87,900 |
| **Cache kept up to 8 writes per scan** | 83,400, 89,800, 90,600 |

So a replica with more writes than that keeps only 24 ranges, and `standard` at its maximum rate gains nothing from the cache. Sending a cell's
listings to one replica might restore the gain, and is untried. Keeping the first 16 bytes of each key in the tree's nodes did not help: the search was
38 to 49% of the memtable's insertion time, against 34 to 41%. A filter for writes outside every range was dropped unbuilt, since writes go to the listed directories.

A full cache admits only a repeated miss. With 1.5 million objects and a 16 MiB cache, that took a page from 150–154 to 136–144 µs (two stores each).

## Tombstones

A truncated page is never empty, which V1 listings rely on, so some scan must cross the tombstones before the first live key. The range cache
makes that happen once: an empty range is cached like any other. Two million keys, of which the first million were just deleted; single runs in the store.

| | Before | After |
|---|---|---|
| Deleted in order: first page; second | 784 ms; 393 ms | 80 ms; 0.03 ms |
| Deleted at random: first page; second | 703 ms; 561 ms | 127 ms; 0.02 ms |
| A client alternates listing and deleting 1,000: mean; slowest | 31 ms; 79 ms | 1.2 ms; 10 ms |

We did not isolate why the first page improved. The split of tables in [storage.md](storage.md) and the new compaction scheduler are the candidates.
`BenchmarkScanBehindTombstones` is a harsher form of the first row, with no pause between deletions. Until emptied ranges were joined, the last client still paid 1.3 ms per page to visit them.

The first page remains unbounded. A scan that over 2,048 writes overtake is not cached, nor is one on a write-heavy replica that has its 24 ranges. Those wait for the sweep, as before.

## Point reads

A GET takes 2 to 3 µs in the store on a hit in the row cache, 5 to 6 µs for an absent key, and 20 µs with a block from the page cache. An absent
key is mostly one cache miss per level in the Bloom filters.

| Change | Result | Kept |
|---|---|---|
| No search of the row cache for a write to a keyspace that was never read | 285–295 → 45–48 ns per such write | Yes |
| Passing table iterators from view to view, with batches of 8 calls | 18.6, 19.0 → 18.1, 18.6 µs per `standard` call | No: 2% does not pay for reasoning about iterators of other versions |
| One table per flush | 18.1, 18.6 → 19.0, 18.5 | No |
