# The hottest cell of `wide`

> **Superseded in part:** frame pacing, by [request-path](request-path.md), and then by [proxies](proxies.md).

**Problem.** On `wide`, two of five cell losses changed the other cells' p99, and two runs failed calls at their start
([real-machines.md](real-machines.md)). `wide` was not run again. The work below used rig B of [congestion.md](congestion.md): one cell on three 1-core
virtual machines, 42 clients, 4 million objects and 13,000 calls/s. It gave a p50 of 46 ms and a p99 of 127 ms, like the hottest cell.
*Slowed* means that another process took 18% of each core. The hosts' speed drifted by more than most effects below.

## A misreading

The hottest cell did not stall for 1 s in three windows without a fault. Those maxima came from a column that also held the lost cell, in
the first second after its restart. Counted per second, the hottest cell had one long stall in 240 s: 2 s in which all clients waited 0.4 to 1.7 s,
beginning 15 s into the fourth loss. Three shorter ones reached about 400 ms.

**That stall was not reproduced.** The slowest call of a warm run on the rig took 0.3 to 0.56 s, except for one episode above 1 s while the
leader was being profiled. Most peaks coincided with a flush or compaction of the leader, which has about 15% of its core to spare.

## Compactions

Pebble raises the concurrency that it asks for while a manual compaction waits, and the store took that for a backlog. Reclaiming expired retry results could thus give
a compaction four fifths of the core. That is fixed, and the share now grows gradually with the depth of L0. It was the best suspect for the stall, but
forcing every compaction to that share raised the slowed rig's p99 only to 230–290 ms.

Commit 7e821e2 also limited flushes and compactions on a congested node to a tenth of the time, and 9ecfddf removed that.

| Variant | Result |
|---|---|
| A twentieth, slices of 0.25 ms | A flush still took an estimated 13%, because one block costs several slices |
| A tenth, pauses by the measured slice. Slowed, with restarts, alternating with f3b3fae | p99 of 1,434, 281 and 901 ms against 352, 162 and 172. A compaction took 40 s instead of 5, and overlapped the cold start. Other changes were included |
| A tenth, slices of 2 ms. 18,000 calls/s, alternating windows of 90 s | 144, 135 and 145 ms, against 162, 137 and 118 without it |

A wrong guess on the way: that skipping expired keys ran for 0.8 s without a yield. Most of that profile entry was ordinary iteration.

## Frames

Variants alternated in windows of 6 s within one run, on the slowed rig. Compare only within a run.

| Run | Variant | p50 / p99 / p99.9 ms | Kept |
|---|---|---|---|
| 1; 2 | Before | 59 / 199 / 311; 69 / 188 / 281 | |
| 1; 2 | A reply waits only for the calls of its own frame | 58 / 167 / 224; 73 / 191 / 283 | Yes |
| 2 | … and the interval grows by twice the excess delay, and decays by 1/64 | 67 / 167 / 221 | Yes |
| 1 | … by four times, and 1/48 | 56 / 145 / 189 | |
| 1 | … that without inline execution; with one entry in flight | 62 / 256 / 383; 61 / 164 / 245 | No |
| 1 | A fixed interval of 45 ms | 61 / 222 / 340 | No |
| 3 | Reads change follower at a difference of 16 calls | 57–61 / 154–163 / 205–212 | |
| 3 | At 48, which saves about a fifth of the followers' frames | 53–56 / 139–161 / 175–213 | While congested |
| 3 | At 48, with replies by frame | 51 / 122 / 170 | Yes |

Pages of 35 entries instead of 100 lowered the p99 by a quarter. That bounds the gain of a more compact page encoding, which was not built.

## Cold starts

Three causes turned a slow start into failed calls.

1. A node refused any backlog above 250 ms unless an election preceded it. [admission.md](admission.md) has the new limit.
2. A client reopened its window quickly only at a latency under 50 ms, which a paced cell never has. The reply now carries the queue delay.
   In simulation that cut the calls delayed by an overload of 1.5 s from 2,900–3,500 to 2,000.
3. A leader asked for follower reads only when it *executed* 4,000 lookups/s per core. A cold leader stayed below that, and its followers idled for 2 s.
   It now counts arrivals. The cold large bucket of `dense` may have had the same cause; that is not tested.

Slowed rig, all nodes restarted, then 3 s of warm-up and 20 s measured, alternating with f3b3fae. The page cache stayed warm.

| Version | Failed calls | f3b3fae in the same series |
|---|---|---|
| With 1, 2 and the changes above | 15,760, 5,601, 1,062, 0, 0 | 1,358, 20, 2,797, 240, 0 |
| Plus 3 (e144b7f) | 0, 92, 0, 0, 0 | 0, 11,255, 6,859, 0, 213 |

The first row is worse than before, although the simulation showed a gain: it has no followers. In the second series the p50 was 59 to 78 ms against 74 to 150.

## Cost elsewhere

Three 4-core machines with 8 cells, 42 clients and 18,750 calls/s had a p99 of 36, 38, 34 and 35 ms, against 39, 38, 35 and 36 for f3b3fae, in alternating
runs. The generators' own p99 delay was 16 to 21 ms, so a small difference would not show.

One saturated cell on 3 × 2 cores made 129,700, 119,900 and 130,500 calls/s, against 103,900, 144,200 and 143,900. The rates follow the host's
contention. We suspected the atomic counter of arrivals and the wider margin between followers, but eight more pairs showed no loss: medians
of 133,100 (105,800 to 140,400) at b5692d1 against 128,200 (102,700 to 144,000).
