# Every call through every interface

> **Superseded in part:** the gap of unbounded scans, by [long-scans](long-scans.md).

**Problem.** The standard workload uses four calls, small records and the Go client. A slow path elsewhere would go unnoticed.
`test/interfaces` therefore times all 23 methods through each interface. The docs have the
[method](../docs/contributing/scenarios.md#interfaces) and the [figures](../docs/reference/performance.md).

The first version of that benchmark measured latency with one caller, and listed the gaps that its shapes were written to find. The
two worst gaps were outside it. Both appeared only when a shape copied what a real tool does: delete by version ID, and acknowledge
garbage in any order. A deletion that took 25 to 70 ms alone cost 140 to 830 ms beside others.

"Exploratory" below means alternating runs on 4 cores of a shared machine. "Idle" means an idle 32-core machine, with one change
reverted at a time. CPU is that of all nodes and the router, per call, at saturation.

## Work that grew faster than the job

Exploratory, commit c87c9ff against 65d5c82. Other changes lie between the two, so the last row shows a call that none of these three affects.

| Change | Shape | CPU before, ms | CPU after, ms |
|---|---|---|---|
| Sorted writes | DeleteObjects, versions of 1,000 keys | 283, 749, 136 | 19, 17, 20 |
| | DeleteObjects, 1,000 versions of one key | 803, 825, 721 | 32, 40, 37 |
| | CompleteMultipartUpload, 1 part | 0.15, 0.16, 0.18 | 0.13, 0.10, 0.11 |
| Grouped acknowledgement | AcknowledgeGarbage, 1,000 shuffled IDs | 132, 81, 221 | 3.2, 1.7, 2.2 |
| Bucket cache | ListBuckets, 100 of a million | 413, 417, 499 | 0.29, 0.26, 0.29 |
| | The same, latency of the first page | 339, 298, 407 | **655, 635, 609** |
| None | DeleteObjects, 1,000 unversioned keys | 13, 14, 14 | 13, 15, 14 |

### Sorted writes

Deleting a key's latest version opens an iterator to find the next one. Each iterator of a transaction decoded all unapplied writes,
so a batch was quadratic, in the step that orders every write of the cell. Concurrent purges timed out after 5 s.

A transaction now sorts its writes when an iterator first needs them, and each write once. A PUT opens no iterator, so it pays for one
appended offset. A skip list or B-tree for all writes would tax every PUT, and was not built.

### Grouped acknowledgement

Garbage records are stored in chunks of up to 256. Only consecutive IDs of a chunk shared its rewrite. With locations of 1 KiB, one
valid call with 1,000 shuffled IDs writes an estimated 130 MB, above the limit of a Raft message. **The cell then committed no further
write** in the 60 s that the test waited. IDs are now grouped by chunk. They can still name 1,000 different chunks, so a call also ends
after 8 MiB and reports a lower `processed_count`.

### Bucket cache

Bucket records are in hash order, because everything that moves with a bucket lies under its routing key. Each page scanned the account.

| Option | Outcome |
|---|---|
| Scan 16,384 records per call | Gives other accounts their turn, and does not shorten the page. It remains as the way to fill the cache |
| A stored index by name | Not built. It makes the first page fast too. But it is not ordered by routing key, so moves would have to derive and clean it up, old data needs a backfill, and an older build that leads during an upgrade would silently leave buckets out of it |
| Cache only names, and look up each listed bucket | Not built. A page of 10,000 would be 10,000 random reads |
| Cache sorted runs, and list the routing keys that changed | Chosen. No stored format changes, and the answer equals a scan of the call's own view |

The costs: the first page after an election or a move took about twice as long as before (see the next section), and a leader holds up
to 120 MiB. An account with more than about 2 million buckets exceeds the caches of its two cells, and each page scans the excess.

- The first version applied changes by name. The property test found that a view older than the cached run has no record, and so no
  name, for a bucket created since. Changes now apply by routing key.
- Names were allocated in hash order, so each listed name missed the CPU cache. One allocation per run cut a page of 10,000 from 24 to
  17 ms of CPU (one exploratory pair).
- A pooled scan buffer cut the first page at 500,000 buckets from 342, 337, 501 ms to 318, 280, 300 ms (exploratory).

### The first page of ListBuckets

In a profile of `BenchmarkScanRun`, reading and decoding the records took only 36% of a run. Sorting 56-byte structs by name took 43%,
and packing the names into a growing buffer 14%. A run is now sorted as 64-bit integers, each with six bytes of a name and an index.
Ties are sorted again by the next six bytes. Exploratory, on 2 cores, ms for 16,384 names like `bucket-123456`:

| Version | Time |
|---|---|
| Before | 11.9, 15.1, 11.9 |
| Integer keys, and one allocation for the packed names | 9.1, 9.9, 11.1 |
| The scan also skips the usage counters | 9.0, 9.1, 7.5 |

The next table is from idle 32-core machines, one per comparison: the first page of 100, 3 s after a million buckets were created. There
were three alternating runs, each with two regions. "Other calls" are sequential `GetBucket` calls of 32 other accounts during that page.

| Comparison | Version | First page, ms | Other calls completed |
|---|---|---|---|
| 1 | c87c9ff, no cache | 590, 538, 640, 644, 413, 466 | |
| | Both changes, and concurrent quarters | 217, 258, 202, 204, 241, 217 | |
| 2 | f3b3fae, before | 568, 605, 579, 619, 522, 439 | 508, 639, 431, 342, 529, 352 |
| | Both changes, and concurrent quarters | 206, 170, 290, 239, 196, 386 | 69, 56, 73, 34, 62, 90 |
| 3 | **Both changes (fea2015), chosen** | 487, 469, 307, 322, 323, 305 | 426, 362, 236, 185, 296, 260 |
| | Both changes, and concurrent quarters | 203, 308, 202, 245, 186, 203 | 45, 73, 59, 52, 30, 68 |

The only direct comparison of f3b3fae with the chosen version ran on an overloaded host: 1,173, 804, 909 ms against 733, 401, 763 ms.

- **Concurrent quarters** (c698afa, since removed): after an answer that covered only part of a shard, the client listed the shard's
  quarters concurrently. That saves 120 ms on a rare call, but occupies both cores of the leader, and the other accounts' mean latency
  rose from 1.2 to 4.1 ms. An account that exceeds the cache would cause that with every page.
- The factor of two against c87c9ff did not appear on the idle machines, although comparisons 1 and 2 are not a direct pair.

### A page of 10,000 buckets

For each listed bucket the leader compared the first names of all 31 runs, and the client sorted the concatenation of sorted pages. The
leader now keeps the runs ordered by first name, and the client merges. The two were measured only together. Idle machine:

| Measure | Before | After |
|---|---|---|
| Latency, ms | 20.6, 15.4, 17.0 | 11.1, 10.6, 11.3 |
| CPU, ms | 15.6, 13.7, 15.1 | 12.0, 10.9, 10.4 |
| Latency of the first page, ms | 515, 411, 497 | 337, 327, 442 |
| Calls/s at saturation: within the noise | 125, 262, 243 | 244, 326, 184 |

## Cost of the unary interfaces

Idle machine, commit 65d5c82, µs of CPU per call:

| Change | Shape | Without | With |
|---|---|---|---|
| JSON written directly instead of by `protojson` | FetchGarbage, 1,000 | 3,577, 3,357, 3,368 | 1,443, 1,662, 1,532 |
| | ListMultipartUploads, 1,000 | 2,568, 2,456, 2,831 | 1,128, 1,435, 1,423 |
| | GetObject, maximal | 229, 265, 276 | 208, 242, 269 |
| | GetObject, small: within the noise | 90, 95, 84 | 72, 83, 96 |
| Generated gRPC codec instead of reflection | ListObjects, 1,000, at a node | 1,407, 1,261, 1,178 | 822, 901, 944 |
| | GetObject at a node | 44, 49, 49 | 33, 46, 42 |
| 256 gRPC stream workers instead of 32 | GetObject at the router | 97, 73, 49 | 46, 48, 44 |
| | GetObject at a node | 43, 59, 45 | 33, 46, 42 |

Exploratory:

| Change | Measure | Without | With |
|---|---|---|---|
| JSON written directly | Encoding of 1,000 objects, ms | 3.25, 3.07, 3.03 | 0.24, 0.21, 0.21 |
| The same in the CLI | `object list -o json` of a million, s | 7.1, 5.3, 5.0 | 2.1, 1.9, 2.1 |
| The CLI tunes its garbage collector | The same | 2.7, 2.2, 2.3 | 1.8, 1.8, 1.8 |
| gRPC read buffer of 4 KiB instead of 32 | Live heap of a node with 4,000 connections, MB, one run | 150 | 48 |

Wrong guess: that the smaller buffer would show in the resident memory of a new process. Pages that nothing has touched are not resident.

## Remaining gaps

- **Calls after a mass deletion step over its tombstones**, for the seconds until the store has compacted them. After a million deletions
  a listing took 68 ms. Deleting that key's last version after a purge of a million took 16 and 54 ms, in the step that orders the cell's
  writes, and then 1.2 ms. These are single exploratory runs.
- **`ResolveLocation` scans the bucket's pending garbage**, about 50 ms for a million records.
  It could skip the chunks that are much older than `write_deadline`. A front end
  whose labels overstate the deadline would then be told to free bytes that a reader still uses, so it does not.
- **A small call costs several times more through gRPC or JSON** than through the Go client, which batches. In a profile of the router under JSON GETs, system
  calls took 25%, `protojson` decoding 7% and the call to the cell about 13%. Most of the rest is `net/http` and Connect.
- **A CLI call is mostly process start.** `cellindex version` takes 13 ms, nearly all in the initializers of dependencies.
