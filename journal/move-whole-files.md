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
the stream and its window 20 to 90 ms. The two goroutines therefore wait inside the source, which is **open**. Two suspects were not tested: a pacer yields
whenever all processors are active, and each block that is read from tmpfs takes the path of a disk read, which gives up its processor.

## Options

| Option | Charge on the source, by calculation | Verdict |
|---|---|---|
| Today | 1.8 µs | |
| A file of the last level, and a second table with the rows that differ from it. The digests stay | 1.4 µs, or 1.1 if the scan itself told the two apart | Not built. Under load every file has newer rows above it, so each round would ingest two tables |
| The same without the digests | 0.4 µs | Rejected. Nothing would then show that the newer rows were all found, or that the destination's store returns the keys |
| A follower runs the copy, and the leader only the last rounds | Unchanged | Not built. The protocol allows any sender, but a follower's node is as busy as the leader's: it leads other cells, and answers a hot cell's reads |

With the read-back, 0.6 µs needs a whole core on the destination's leader, and with whole files still two on the source. A busy node of four cores guarantees a move 0.4.
Once that wait is gone, the target therefore still needs a larger share for moves, whatever is sent, and that costs the latency which [the budget](background-budget.md) protects. It is **missed**.

Whole files would not help on [slow disks](moves-on-slow-disks.md) either, where the cause is the ingestion.
