# Moves as whole files (not built)

**Problem.** 50 million objects should move in 30 s under load, which is 0.6 µs per object. They took 161 s on real machines. The plan was to send the
source's table files as they are, from a follower.

## Where the time goes

`BenchmarkMoveUnderLoad -object-count 20000000` on tmpfs. Six nodes and the generators shared ten reserved cores of a busy machine. One run each.

| Load on the bucket | Copy | For 50 million, by proportion |
|---|---|---|
| 20,000 calls/s, at a9f95f6b | 44 s; the fence took 4 ms | 110 s |
| The same after a restart, with the bandwidth charged for compressed bytes | 50 s | 126 s |
| 2,000 calls/s, likewise | 32 s | 81 s |

The second run is slower although it is charged less, so the gain of that change is not shown. No run reported its slowest call, because each outlasted its load.

| Stage, from a profile of the first run | CPU µs per object | Largest parts |
|---|---|---|
| The source scans and hashes | 0.74 | Reading and decompressing blocks 32%, the hash 8% |
| The source encodes and sends | 0.72 | Compression 27%, the filter 9%, gRPC 7% |
| The source's charge for bandwidth (calculated) | 0.57, now 0.33 | |
| The destination's leader reads back | 0.56 | Blocks 43%, the hash 10% |

The source's two goroutines used a third of a core each. **Wrong guess:** that they waited for the budget. With an uncommitted patch that gave moves an
unlimited share, the copy took 48 s. A table of 217,000 objects took about 530 ms under load and 290 ms without, of which the bandwidth took under 5 ms, and
the stream and its window 20 to 90 ms.

## The wait was a read from tmpfs

**Cause.** tmpfs rejects `preadv2` with `RWF_NOWAIT`, so every miss of the block cache took the path of a disk read, which gives up the goroutine's
processor. In an execution trace of the source's leader, 3,671 such reads took 29 µs each in the system call and 69 µs more until the scan ran again. The
destination read 18,158 blocks in the same 2 s. A source that must read as many loses over 1 µs per object, as with 20 million objects. With 5 million in
a cache of 2 GiB most blocks were hits, and a move took 6.9 and 7.4 s. ext4 accepts the flag, so **this wait does not explain the 161 s on real machines**.

**Change.** A store calls `fstatfs` when it opens a file, and reads a file on tmpfs as a hit of the page cache. Earlier benchmarks on tmpfs
with data beyond the block cache include this cost.

`BenchmarkMoveUnderLoad -cache-size 256MiB -skip-preload`: 5 million objects, 20,000 calls/s, on ten reserved cores of a machine with a load average of 80 to 100.

| Data | Build | Move, s | Slowest call, ms | Other buckets' p99 during it, ms |
|---|---|---|---|---|
| tmpfs | Before | 14.0, 13.7, 12.4 | 29, 37, 36 | 6.7, 5.9, 7.9 |
| tmpfs | A prototype that calls `pread` after the rejection, alternating with the row above | 5.9, 6.4, 6.1 | 20, 29, 29 | 7.7, 7.9, 9.4 |
| tmpfs | After, six minutes later | 5.9, 6.9, 5.3 | 29, 19, 19 | 11.1, 8.7, 7.1 |
| A shared ext4 disk | Before | 7.4, 10.7, 13.0 | 50, 41, 34 | 11.7, 16.2, 12.0 |
| A shared ext4 disk | Encoding and sending on separate goroutines | 6.4, 11.4, 9.4 | 33, 52, 38 | 10.6, 13.5, 13.0 |

The runs on ext4 reused one region and varied more than the builds differ, so the separate goroutine is **not merged**.

**What remains** is 1.2 µs per object, or about 60 s for 50 million by proportion. The encoder is the slowest stage. In 2 s of the trace with the large cache it spent:

| State | ms |
|---|---|
| Running, including the sends and the journal | 1,351 |
| Sleeping in its pacer, 1 ms at a time, while the event loop was busy | 346 |
| Waiting for gRPC's write quota | 104 |
| Waiting for the goroutine of Pebble's table writer | 94 |
| Waiting for the scan | 78 |

The scan ran for 892 ms and slept for 323 ms. The target therefore needs several ranges scanned and encoded at once, which is not built.

## Options

| Option | Charge on the source, by calculation | Verdict |
|---|---|---|
| Today | 1.8 µs | |
| A file of the last level, and a second table with the rows that differ from it. The digests stay | 1.4 µs, or 1.1 if the scan itself told the two apart | Not built. Under load every file has newer rows above it, so each round would ingest two tables |
| The same without the digests | 0.4 µs | Rejected. Nothing would then show that the newer rows were all found, or that the destination's store returns the keys |
| A follower runs the copy, and the leader only the last rounds | Unchanged | Not built. The protocol allows any sender, but a follower's node is as busy as the leader's: it leads other cells, and answers a hot cell's reads |

With the read-back, 0.6 µs needs a whole core on the destination's leader, and with whole files still two on the source. A busy node of four cores guarantees a move 0.4.
The target therefore still needs a larger share for moves, whatever is sent, and that costs the latency which [the budget](background-budget.md) protects. It is **missed**.

Whole files would not help on [slow disks](moves-on-slow-disks.md) either, where the cause is the ingestion.

The handling of tmpfs (33162f3b) was removed again. No region keeps its data there, and it took the path of a disk read out of every test that does. Time moves on a disk.
The encoder on a goroutine of its own is 306c78fe, which was removed too.
