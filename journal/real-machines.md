# The test region on real machines

> **Superseded in part:** frame pacing, by [request-path](request-path.md); leader balancing by calls per second, by [load-balancing](load-balancing.md).

All runs: virtual machines whose network is tunnelled through their own cores, TLS, `standard`. Each figure is one run.
The current figures are in `docs/performance.md`; this entry has the path to them.

## The bottleneck is packets

At 6,250 calls/s a 4-core node was 80 to 100% busy: 1.3 cores in the process, 1.0 in the tunnel, and most of the rest in
kernel work for the disk. With 32 clients a connection carries 200 calls/s, so nothing batched: a node received 9,700 to
11,700 client packets/s and sent as many, against 1,800 to 2,200 for Raft. A node topped out near 10,000 calls/s, which
it reaches by inheriting two leaders. So the first rack loss failed 173,559 calls, with the large bucket loading at the
same time.

Wrong guesses, in order:

- That Raft rounds and syncs dominated. They did on `small`, where three generators let client traffic batch. `small`
  has the load per node of `dense`, but not its number of clients.
- That dropping the client's term check would free CPU. On `dense`, ReadIndex cost 217 µs per call against 216, and
  raised GET p50 from 15.7 to 21.4 ms.
- That overload batches by itself. A worker's batch holds calls of many connections, so each reply was still a packet.

## Changes

The test was the harshest that was quick: restart every node, then offer 300,000 calls/s to cold caches while the large
bucket loads at about 35,000 writes/s.

| Version | Failed calls | p99 after 20 s | Client data packets per node, in and out |
|---|---|---|---|
| fec3adc | 849,065 in 45 s | over 1% failing | not counted |
| Plus replies that wait for half their call's duration, and chunked table reads | 198,653 in 35 s | 1.3 to 3.6 s | 7,200 to 8,700; 8,400 to 10,000 |
| Plus frames paced by TCP's queueing delay, a 5 ms inline burst, a 50 ms term-check timeout | 51,136 in 35 s, 99% in the first 6 s | 60 to 150 ms | 3,900 to 4,900; 6,400 |

The changes within a row were not measured separately. The negative feedback is what matters: CPU per call fell from
220 µs at 300,000 calls/s to 154 µs averaged over a ramp to 750,000.

A rack loss then failed 3,090 calls, all on one node that had inherited a hot cell and could not shed another because of
the one-minute cooldown of leader transfers. With a 10 s cooldown, a longer maximum pause (32 ms for 20) and the large
bucket no longer loading, it failed none.

Review found that the pacer could latch: without a ping, a write's TCP acknowledgement rides on its reply, so commit time
looked like queueing delay, and a sequential caller went from 5 to 14 ms per call. Paced frames now carry a ping.

## Leader balancing

| Version | Fault |
|---|---|
| Instantaneous load | A new leader reports no load, so each transfer caused the next: one cell moved seven times in seven minutes |
| One-minute average, starting at zero | A new control leader took every cell for idle and put extra leaders beside the hottest cells: 8,785 failed calls |
| One-minute average, starting at the first report | Kept |

## The large bucket

- The balancer moved it unasked at 16.8 million records, in 178 s, while it took 45,000 writes/s. That was correct by
  its rule, but the gain was 7% of the source's load. Balancer moves are now limited to 20 MiB/s.
- One replica of its cell fell behind when its rack was cut off, and then needed a 6 GB snapshot, which three
  restarts interrupted. Meanwhile a second rack was cut off, and the cell was down for 23 s. Snapshots do not resume, and
  at 32 MiB/s this one takes about 5 minutes: the largest cells stay exposed for long.
- `standard` at 20,000 calls/s on that bucket, beside the region's load, overloaded its leader before the move began:
  about 10,000 calls/s succeeded. It was not profiled. The likely cause is 1,000 LISTs per second on uncached tables.

## `wide`

The cell-loss step ran three times, at 300,000, 100,000 and 50,000 calls/s, and `docs/performance.md` reports all three.
The rate was lowered because hot cells were overloaded before the fault, which hid any effect of it. Nothing was fixed in
between, so the step is not passed at 300,000. A 1-core leader, which shares its core with the tunnel, failed calls at an
estimated 6,000 calls/s from 44 clients. It was not profiled. Two things to try: follower reads for hot cells, and a
balancer limit that follows the node's size instead of the fixed 30,000 calls/s.

## The second `dense` run

It followed the work in [congestion.md](congestion.md), [follower-reads.md](follower-reads.md) and [raft-log.md](raft-log.md). The machines were
new, and the runs did not alternate, so only large differences mean anything.

| Measure | First run | Second run |
|---|---|---|
| GET; PUT p99, ms | 42–44; 63–68 | 37–46; 57–64 |
| Power loss; with capped disks | 8.2 s; 27.7 s | 3.3 s; 17.9 s |
| Failed calls under random faults; in the drain | 98; 0.02% | 0; 0 |
| Highest rate without a failed call | 500,000 | 1 million |
| Move of 50 million objects | 727 s, with other faults | 159 s and 151 s |

The latency barely moved, although `small` had promised a third less: these nodes received up to 19,000 packets/s, against 13,000 there.

The large bucket grew at about 45,000 objects/s during the random faults, the ramps and two plain runs, which failed no call. It then moved twice:

| Move | Fence | Failed calls of the bucket after the cutover | Before it |
|---|---|---|---|
| f460d35 | 56 ms | 56,492 in 18 s | 9, at the onset of its load |
| 82178e3: the destination's nodes shed their other leaders during the copy | 41 ms | None | 117,820 in the first 45 s after a restart |

In the first, the destination's followers refused 89,000 reads, and leaders moved only after 11 s. The second had another destination, and its
source was the first one's slow destination, so the fix is not isolated. Warming the destination's block cache with a sample of live reads is untried.

## Criterion for the second `wide` cell loss

Written before the run: 300,000 calls/s, windows of 20 s, three before the fault and one during it. The step passes if the other
cells' p99 during the fault is inside the range of the three, or within 5% of it.

It gave 82.4, 76.3 and 76.3 ms before, and 87.0 ms during: 5.6% above the range, which **fails** that criterion. The median did not rise. The
hottest cell has 4.4% of the calls and sets the region's p99, so one window cannot tell the fault from that cell's compactions.

Written before the one further run, whose result stands either way: twelve windows of 20 s, with the cell killed in the 2nd, 5th, 8th and 11th. Each of those
four must meet the same criterion against the three nearest windows without a fault. Half of the generators also separate the hottest cell.

| p99 in ms | With the fault | The eight other windows, in order |
|---|---|---|
| All other cells | 85.5, 82.9, 80.4, **99.3** | 90.6, 80.9, 86.0, 86.5, 81.9, 79.9, 81.9, 75.3 |
| Without the hottest cell | 72.7, 67.1, 66.1, 68.1 | 72.7, 65.0, 64.5, 65.0, 65.5, 64.3, 68.1, 64.0 |

The fourth loss fails, so the step is not passed. The excess is one stall of 2 s in the hottest cell. We first reported such stalls in three
windows without a fault too, which was a misreading. [hot-cell.md](hot-cell.md) has the correction and the search for the cause.
