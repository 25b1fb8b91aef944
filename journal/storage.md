# Storage

Each replica has one Pebble database without a write-ahead log. [etcd-comparison.md](etcd-comparison.md) has the
end-to-end figures. Unless stated, those below are exploratory: `BenchmarkWorkload` in `internal/storage` on a heavily
shared 32-core AMD EPYC VM, with the variants of one table running at the same time. CPU includes the generator. Identical
variants differed by up to 9% with the data in memory, and by 25% with a small cache.

## Row cache against the block cache alone

A Pebble lookup costs 6 to 10 µs even when every block is cached, and a PUT makes each of its reads twice: to prefetch and to
evaluate. The row cache is a ring buffer with a set-associative index, outside the Go heap. It caches absence too. Rows
carry the applied index, so a view never waits for a write and never sees a later one.

| `standard`, one cell on 3 × 2 cores, idle machine, three runs | Calls/s | µs per call |
|---|---|---|
| Block cache alone (cfa5f60 with the row cache bypassed) | 43,500–44,900 | 57.5–58.8 |
| With the row cache (ff769d5) | 70,600–91,000 | 31.0–39.4 |

The two rows were not run alternately. The cache takes a quarter of `--cache-size`; no other share was tried. The model
test found one bug in its first version: a range deletion did not invalidate a row that the same entry had set.

## Block size and compression

One million objects and a 10 MiB cache, so nearly every GET decompresses a block. Single runs.

| Variant | Bytes per object | µs per uniform GET | µs per LIST |
|---|---|---|---|
| **Snappy, 4 KiB, columnar** | 89 | 23–24 | 205 |
| Snappy, 16 KiB | 84 | 30 | 206 |
| Snappy, 4 KiB, row blocks | 85 | 25 | 217 |
| MinLZ, 4 KiB; 8 KiB | 87; 85 | 25; 27 | 209; 208 |
| zstd, 4 KiB | 82 | 35 | 253 |
| None, 4 KiB | 105 | 23 | 183 |

These sizes are after compactions end, without the log and retry results. A less noisy comparison in
[listing-cost.md](listing-cost.md) later chose 8 KiB.

## Disk on live replicas

Live stores had 118 to 170 bytes per object. After a preload, the excess is retry results, at 42 bytes per write. They expire within a minute, but
their range deletion freed nothing until later writes compacted the tables that they shared with objects. Tables now end before the objects' keyspaces, and a
store that has stopped flushing compacts its deleted ranges once they occupy 4% of it.

| 3 million objects in 2 cells, loaded through the API, one run each | Bytes per object |
|---|---|
| Before: right after the load; under a minute later | 124 to 130; 118 |
| After: right after the load; 20 s; 60 s later | 116; 101; **87.8** |

The old version was not watched for the whole minute. The log adds about 25 MB per replica, which is 17 bytes per object at this size, and is not counted. Under
load a store also holds unexpired results, garbage records and up to four flushes of overwritten values. That state was not measured.

## Larger than the cache

100 million objects at 9463049, with a cache of 850 MiB, a tenth of the data: 89.4 bytes per object, and 34 µs of CPU to load one.
Over 3 million calls each, a uniform GET made **0.98** file reads (76 µs), an absent key **0.02** (31 µs), and a `standard`
call 1.15 with compactions. Reads are counted above the page cache; the process's memory was not capped.

`BenchmarkCappedMemory` in `test/largecell` uses real nodes, each in a cgroup whose limit includes the page cache. To save disk space, two of the three replicas
run. 100 million objects took 88.6 to 88.8 bytes each at the end of the load and 87.9 later, so a node had 838 MiB. Reads are those of the whole
block device. The nodes and the generator shared four cores.

| Call | Disk reads | KiB read | Server µs |
|---|---|---|---|
| Uniform GET, two runs | **1.00**, 1.00 | 10.6 | 223, 228 |
| Absent key, one run | **0.025** | 0.26 | 76 |
| LIST of `standard`, two runs | 4.4, 4.5 | 85, 89 | 893, 974 |

In a profile of GET, `pread` was a third of the node, and loading index blocks 13%: the filters fit in the block cache, but not together with the indexes.

## Cold start

`TestColdNodeReadsEachTableOnceInChunksAndLeadersFirst -cold-store-mib 135` simulates a throttled disk and an empty page cache, with eight stores of which three are read.
It does not simulate CPU time or the log.

| Disk | Three stores warm: before; after | All eight warm |
|---|---|---|
| 50 MiB/s, 500 operations/s | 8.7 s; 8.9 s | 22.8 s |
| 200 MiB/s | 2.1 s; 2.1 s | 5.5 s |

We expected a gain from fetching filters first and in the background. There is none for leaders: chunked reads already used the disk's whole bandwidth, so the time is the
size of the cells that a node leads, divided by that. The background reader remains because it warms followers, which before stayed cold until they were read, and
because its end replaces the fixed 20 s for which compactions waited. A store larger than the cache is no longer read in chunks.

## CPU per call in memory

| Change | µs per `standard` call, before → after | Kept |
|---|---|---|
| Bloom filter over the memtables | 23.4–24.0 → 22.5–23.2 | Yes |
| Sorting each batch and dropping overwritten keys | 22.5–23.2 → 22.5–23.5 | No |
| Memtable of 4 MiB; 2 MiB, instead of 16 | 25.8–28.1 → 33.9; 44.4 | No |
| Compacting L0 at four sublevels instead of two, with 16 MiB; 4 MiB memtables | 26.1 → 26.1; 33.9 → 29.8 | Yes: it halves file reads, and a node with 25 replicas has small memtables |
| Huge pages for the whole process | 25.8–28.1 → 24.7–26.4 | No: inside the noise |
| No read-triggered compactions; large index blocks; uncompressed upper levels; a 32 MiB base level | 26.1 → 26.5; 27.4; 27.4; 27.2 | No |

Two guesses were wrong. A memtable small enough for the CPU's caches loses more in compactions than it saves. Sorting does not
help, presumably because a batch's keys are too far apart in the skip list.

## Tail

- **Pausing flushes and compactions every millisecond** lets Go poll the network. With one-core nodes at 6,000 PUT/s, the p99
  was 74 to 100 ms with it and 93 to 108 ms without (three pairs of 20 s, beside a third cluster on the same disk). The gain is
  unproven, and [tail-latency.md](tail-latency.md) has what replaced it.
- **Readahead.** Pebble reads ahead after three adjacent blocks, as in every LIST, and then enables the kernel's readahead.
  Allowing it only for long scans reduced a cold call's disk reads from 5–8 KiB to 3–5 KiB (two runs each).
  [real-machines.md](real-machines.md) covers the chunked reads that warm a cold node.
- **Table size** is at most 32 MiB. While a 48 MiB file was deleted on a disk that discards, the longest sync took 10 to 32 ms;
  on that noisy disk, idle periods reached 26 ms too. This and the random flush thresholds are precautions without a measured gain.

## Faults

Pebble ends the process on a failed manifest write, which would stop every cell of a node. Returning from its `Fatalf`
was not enough: `Open` then retried a flush forever, and a failed directory sync panics. The store's file system now hides such an
error from Pebble, fails the store and discards later changes. A test injects an error at each file operation.

Losing power between every two operations found that Pebble 2.1.7 creates a manifest's marker before the manifest's own
directory entry is durable. The store syncs the directory between the two.

An idle source of a move kept its 1.2 GB, because the range deletion stayed in the memtable. Pebble's timer for that would
also fire for expired retry results, and small memtables are costly, so only deletions that cover 4% of the store, or 32 MiB, cause a flush.

One goroutine asked every store for its next compaction, and Pebble answers only between manifest writes, so one stalled store stopped the node's compactions. Each store now
asks on its own goroutine, and loses its slot after 10 s without progress.
