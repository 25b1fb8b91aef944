# One event loop per node

> **Superseded in part:** the `TaskQueue`, by [follower-overload](follower-overload.md); the single FIFO queue and the timers, by
> [deferred-tasks](deferred-tasks.md).

**Problem.** With 384 clients almost no call shares a packet, and a call passed through four or five goroutines. On a
1-core virtual machine it cost 15 context switches and 680 µs. This entry supersedes the workers of
[admission.md](admission.md) and the rule for direct writes in [transport.md](transport.md).

**Decision.** Socket reads and writes, admission batches, evaluation, applies, log completions and ticks are tasks in
one FIFO queue, `scheduling.Loop`. One goroutine runs them while it keeps up. **That saves 40% of the CPU time on
loopback and about 20% on real machines. The aim was half.**

## The profile before

`perf` on two nodes of each kind at 4b33124, as shares of the process:

| Work | 1 core, 400 calls/s | 4 cores, 6,000 calls/s |
|---|---|---|
| Socket writes with TLS | 16% | 15% |
| Socket reads with TLS | 9% | 10% |
| Log syncs | 12% | 6% |
| The Go runtime's monitor thread | 8% | Under 3% |
| Go scheduler | 5% | 6% |

No item is large, but `GOMAXPROCS=1` took the 4-core nodes from 184 to 134 µs per call. Spreading the work over threads
makes all of it slower.

## Results on real machines

TLS, 384 clients, 1 million objects, `standard`, automation paused. Each figure is one run of 8 s, 15 s after a restart,
on the same machines in turn. Counts are per call. Reads and writes are system calls. The loop's second run was
profiled, and on four cores it lost ten times as much time to the hypervisor. One of the two generators often lagged by
20 to 140 ms, so the p99 is that of the other.

| 6 × 1 core, 32 cells, 2,400 calls/s | µs | Context switches | Reads; writes | Packets in; out | GET p99, ms |
|---|---|---|---|---|---|
| 4b33124 | 678 | 14.9 | 6.9; 5.0 | 5.8; 4.6 | 31 |
| The loop's parent commit, with quorum reads | 695 | 15.4 | 7.3; 5.6 | 6.6; 5.3 | 31 |
| **The loop** | **521, 572** | 8.9, 8.8 | 4.2; 5.1 | 6.1; 4.8 | 15, 18 |
| At most one wake-up per 500 µs | 566 | 9.2 | 3.9; 4.8 | 5.8; 4.5 | 25 |

| 3 × 4 cores, 8 cells, 18,000 calls/s | µs | Context switches | Reads; writes | Packets in; out | GET p99, ms |
|---|---|---|---|---|---|
| 4b33124 | 193 | 2.5 | 2.9; 2.6 | 2.8; 2.3 | 20 |
| The parent commit | 194 | 2.5 | 2.9; 2.6 | 2.8; 2.3 | 26 |
| **The loop** | **161, 151** | 1.0, 0.7 | 1.5; 2.3 | 2.6; 2.0 | 20, 53 |
| At most one wake-up per 500 µs | 137 | 0.7 | 1.3; 1.8 | 2.1; 1.6 | 27 |
| A second goroutine after 3 ms instead of 1 | 145 | 0.7 | 1.3; 1.8 | 2.2; 1.7 | 30 |

Neither variant stays. The second raised the GET p50 from 7 to 12 ms. The first, at 300 µs, raised the p50 on loopback
from 0.6 to 1.6 ms and saved 3% there. It is commit a454296.

## Results on loopback

Alternating runs on a busy 32-core machine, so only the CPU figures are precise.

| Load | Before | After |
|---|---|---|
| 3 nodes, 18,750 calls/s from one client, against the parent commit: µs per call | 192, 183 | 110, 112 |
| 6 nodes, 37,500 calls/s, against 4b33124, with other changes: µs per call | 202, 206, 238 | 122, 121, 113 |
| The same: p99 in ms | 15.5, 9.0, 3.9 | 59.3, 10.2, 3.3 |
| `make bench-etcd`, against 4b33124, with other changes: thousand calls/s | 78, 74, 87 | 77, 85, 99 |
| One cell of 4-core nodes saturated with PUTs, against the parent commit: thousand calls/s | 57, 62, 57 | **57, 51, 54** |
| `BenchmarkOverload`, against the parent commit: thousand successful calls/s | 108, 115 | **69**, 143 |
| `BenchmarkFloodedNeighbor`, likewise: p99 of other cells in ms | 106, 654, 122, 74 | 71, 75, 52, 49 |
| The same: thousand successful calls/s of the flood | 13, 76, 66, 17 | 12, **27, 24**, 19 |

The overload and the flood need repeating on a quiet machine. On a separate one, a saturated cell of 1-core nodes had a
median of 75,000 calls/s in six runs, against 87,000 for the parent commit in seven. The slow runs used under two of the
three cores. Probably the leader's delay stayed below the threshold at which clients spread their reads.

## Each part by itself

These figures come from a run whose generators were out of step with the restarts, so they are only comparable with each
other.

| Variant | 1 core, µs | 4 cores, µs |
|---|---|---|
| No loop | 585, 562 | 156, 165 |
| The task queue alone, with a reader goroutine per connection and a thread per log write | 624 | 162 |
| That, with its own epoll instance and one queue of asynchronous log writes | 467, 460 | 122, 128 |
| That, with a watchdog every 100 ms instead of 10, and a second goroutine after 4 ms | 412 | 110 |

- **The queue alone gains nothing,** like the inline execution that [request-path.md](request-path.md) deleted. The gain
  needs the raw wait in `epoll_pwait`. The waiting goroutine keeps its Go processor, so input wakes one thread, and the
  monitor thread stays at its slowest period. The loop raises `GOMAXPROCS` by one for that. A library must not do so,
  and the Go client therefore keeps a reader per connection.
- **Wrong guess:** that a timer every 10 ms is free. It cost a tenth of a 1-core node's process. Running tasks now
  postpone one timer of 20 ms, which normally never fires.
- No library was tried. The loop must also run storage tasks, keep `crypto/tls` and run under `synctest`, and its epoll
  part has about 130 lines.

## Blocking

A task calls `PrepareToBlock` before it waits, and another goroutine continues the loop. A read of a table first tries
the page cache with `RWF_NOWAIT`. The watchdog covers what is not announced, such as `io_submit` on a stalled disk.

| Finding | Change |
|---|---|
| Pebble makes a second reader of a block wait for the first, without any file operation | While a store has a disk read in progress, each use of its tables announces a wait |
| With the monitor thread asleep, an ordinary system call keeps its processor. Eight waits of 1 ms took 4.4 ms on one core | Disk reads use `runtime.entersyscallblock`: 1.2 ms |
| With the added processor, background work competes with the loop in the kernel | A `Pacer` yields its thread, and sleeps while the loop is busy. It gets 21% of a saturated core. On Linux 7.3 the yield alone gave 22%; older kernels were not tested |

With a cache of 64 MiB, uniform keys and the tables evicted from the page cache five times a second, the 1-core nodes
took 750 µs per call before the loop, 641 with it, and 666 with the first two changes above. Their GET p99 was 132, 28
and 37 ms. That load exceeded what the 4-core nodes serve: 79,000, 73,000 and **93,000** of 180,000 calls failed, in
single runs. The changes stay because they bound the delay of other cells.

## A flooded cell's neighbours

In `BenchmarkFloodedNeighbor`, the other cells' p99 had risen from 21 ms at 4b33124 to 77 ms. A call passes through the
queue about five times, so it pays five times for everything that the flooded cell has queued. There were two causes.

- A follower evaluated its reads outside the admission batch. Batches looked cheap and grew, and one barrier posted
  several of them at once. They now go through a `TaskQueue` per replica, which has one time slice queued at a time.
- A batch could last as long as its cell had waited, up to 4 ms, and the cell mostly waited for its own tasks. A slice
  now lasts 25 µs per queued task, from 0.5 to 4 ms. Hundreds of ready connections still give the longest one.

Each run had 16 cores of a separate machine, beside another run, and offered 300,000 calls/s. The peak is that of a
closed loop of 2,048 on the same cell. Runs with an asterisk lost much time to the hypervisor, and were void for the flood's send lag.

| Variant | Other cells' p99, ms | Other accounts in the cell, ms | Peak, thousand calls/s | The flood's successes, thousand/s |
|---|---|---|---|---|
| Before | 82\*, 70, 70 | 231\*, 140, 132 | 108\*, 160, 159 | 101\*, 159, 173 |
| `TaskQueue` alone | 80\*, 42 | 227\*, 132 | 98\*, 158 | 99\*, 167 |
| Slices by task count alone | 78, 68 | 146, 132 | 149, 152 | 145, 173 |
| **Both (chosen)** | 34\*, 31, 26 | 122\*, 83, 124 | 140\*, 152, 161 | 94\*, **97, 132** |
| Both, and one read of a client's socket per task instead of eight | 33\*, 23 | 66\*, 51 | 128\*, 141 | 91\*, 141 |

The last variant had a peak 7 to 9% below that of the run beside it, and was dropped. The chosen one keeps the peak, but
the flood has fewer successes. The spreading of reads was not varied. The hot cell on 1-core machines with hundreds of
connections, for which the long slice exists, was not measured again.

Other accounts in the flooded cell are still worse off than at 4b33124. The guess that the higher
[admission limit](admission.md) causes that was wrong. These ran on an idle 32-core Xeon machine, the first three alternately:

| Commit | Other cells' p99, ms | Other accounts in the cell, ms | The flood's successes, thousand/s |
|---|---|---|---|
| 4b33124 | 43, 21 | 62, 53 | 34, 38 |
| 560d802 | 25, 24 | 135, 132 | 53, 60 |
| 3874654, before the higher limit | 22, 24 | 152, 146 | 54, 59 |
| 83d06b4 | 22, 20, 29 | 161, 155, 168 | 60, 62, 54 |

## What was deleted

| Mechanism | Replacement |
|---|---|
| Admission workers, their slices, yields and adaptive number | Each cell posts one batch at a time. The loop decides how many run at once |
| The duty cycle of direct writes, and the sparse-frame rule | A node posts one flush per stream. A client writes directly, and its frame window batches. A generator took 137 µs per call instead of 143, in single runs. It slowed a saturated cell, so a busy session [uses the writer goroutine](etcd-comparison.md#direct-writes-in-the-client) |
| `machineLock`, with seven states | One task at a time per replica. Evaluation no longer overlaps a store write, which probably explains the 6% lost with only PUTs |
| Three goroutines and a tick timer per replica, and a pool of AIO contexts | One `Ticker` and one `directio.Queue` per node |

## What remains

On one core, the loop and the runtime now take about a tenth of the process. Sockets take 21%, logs 18%, received Raft
messages 12%, and calls and applies 21%. Packets fell by only a tenth, because two messages for one peer rarely meet in
the queue. The next gain needs fewer messages and syncs, which is a matter of the protocol.

## The count of adaptive rules

A comparison of the manual's table with the constants of the client, the call server, the loop and the replica found
four reactions to load that it omitted: the length of a time slice, the depth of the write pipeline, the leader's choice
of voters for a read round, and the client's writer goroutine. The table still has ten rows, because it groups by
purpose, and the slow leader and the slow candidate now share one. Counted one by one, with the congestion discount,
there are fifteen.

| Candidate for deletion | Why it stays |
|---|---|
| The congestion discount | Without it, saturated nodes made [669 transfers in a minute](deep.md) |
| The later campaign of a slow voter | The only rack loss that failed calls [had elected such a voter](request-path.md). No run isolates its gain |
| Spreading at 64 calls in flight | Without it, a saturated cell [lost a quarter of its rate](quorum-reads.md#wrong-guesses) |

One queue remains behind admission (J31). A leader evaluates writes in a task of the replica, for which up to 4,096 per account
can wait without expiry. Their whole delay counts towards a hot replica. With 80% writes and an eighth of a core per node,
slow PUTs spent 0.2 to 0.6 s in admission and 1.0 to 1.3 s after it. Holding admission while that queue is long would also
hold reads during a slow log sync, and was not built. [write-queue-expiry](bugs/write-queue-expiry.md) later added the expiry.

## The median on `quarter`

One run on `dense` had a GET p50 of 11.1 ms against 10.2 for 4b33124. The guess was that the loop adds its second goroutine too
late. Runs of 15 s on the same `quarter` machines refuted it, and the settings stay.

| Variant, in the order of the runs | GET p50; p99, ms | PUT p50; p99, ms | µs per call |
|---|---|---|---|
| 4b33124 | 9.2; 59 | 13.0; 60 | 200 |
| A second goroutine after 1 ms (chosen) | 8.9; 28 | 12.5; 35 | 162 |
| After 0.3 ms | 8.7; 27 | 13.2; 42 | 200 |
| After 0.1 ms, polling every 0.2 ms | 9.1; 36 | 14.1; 57 | 221 |
| After 1 ms (chosen) | 8.2; 29 | 11.5; 41 | 166 |
| Four read rounds in flight instead of two | 7.9; 39 | 12.0; 54 | 168 |
| 4b33124 | 10.8; 74 | 15.2; 96 | 199 |
| After 0.3 ms, polling every 0.2 ms | 12.5; 48 | 17.5; 60 | 198 |
