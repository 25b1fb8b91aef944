# Deferred tasks, the loop's own timers, and the limits of a flatter path

**Problem.** The stages of the request path itself were 166 of 259 µs per call, with a [budget](cpu-budget.md) of 88. Reads
also waited behind writes in the loop's one FIFO queue.

**Decision.** Applies and large evaluations are deferred tasks, ticks and mark reports use timers of the loop, and the loop no
longer lets the runtime preempt it. **Together that saves 7% of the CPU time and 18% of the GET p99. The aim was half of each.**

## Results

`benchmarks/cpu-per-call -duration 8s -objects 1000000` on an idle 32-core VM, alternately: 6ea10016, and the same commit with
the earlier loop, ticker, mark reporter and apply queue. The parts were not timed separately.

| | Before | After |
|---|---|---|
| 4,000 calls/s per node: µs per call | 199, 185, 198 | 174, 185, 186 |
| GET p50, ms | 0.80, 0.79, 0.79 | 0.66, 0.71, 0.74 |
| GET p99, ms | 5.7, 5.1, 5.8 | 4.4, 4.7, 4.9 |
| PUT p99, ms | 9.2, 8.5, 8.9 | 7.1, 7.6, 7.0 |
| 1,300 calls/s and 25 replicas per node: µs per call | 354, **291**, 327 | 297, 300, 303 |
| GET p99, ms | 4.8, **2.6**, 3.8 | 3.1, 3.0, 2.9 |
| PUT p99, ms | 8.4, **4.4**, 6.7 | **8.4, 7.9**, 6.4 |

With 25 replicas the runs overlap, so no gain is shown there. All other figures in this entry are from a machine with a load
average of 50 to 170, where only counts and shares of a profile are reliable.

## Wake-ups of the runtime

At 6,000 calls/s on three nodes, the scheduler and the monitor thread fell from 6.6% to 2.9% of the profile. Per second, `futex`
calls fell from 2,882 to 714, `nanosleep` from 972 to 371, and context switches from 11,892 to 9,573.

| Cause | Change |
|---|---|
| A leader started a goroutine and a timer whenever one follower had acknowledged before the other, which is every write | A timer of the loop, which the second acknowledgement stops |
| A Go timer wakes the runtime's poller, a spinning thread and then the loop. Postponing the watchdog woke the first | Two `timerfd`s: one for all timers of the loop, and one for the watchdog |
| The loop never entered the scheduler, so the runtime preempted it every 10 ms and often moved it to another core | `runtime.goyield` before each wait. Unlike `Gosched` it wakes no thread, and it replaces a `metrics.Read` |

## Deferred tasks

All followers of a node applied 100 ms of writes at the same tick. They now do so in slices that other tasks overtake.

| Rule | Result |
|---|---|
| Deferred tasks get a quarter of a busy loop (ede519a7) | **A regression.** At 65% of the peak, 93 log lines named follower reads that had waited over 400 ms for an apply, against 1 before. The longest took 2.7 s |
| Half, once their backlog lasts (1885d854) | Replaced at once, because any share can be too small |
| **A deferred task joins the FIFO queue after 3 ms, and an apply that a read needs is not deferred** | The worst case is the earlier FIFO order plus 3 ms. At 65% of the peak no read logged such a wait. During the closed loop that finds the peak, 18 did |

**Wrong guess:** that priorities would cut the GET p99 at the peak. One cell of three 1-core nodes with 1,024 calls in flight, in
simultaneous pairs, in ms:

| | GET p50 | GET p99 | PUT p50 |
|---|---|---|---|
| FIFO; a tenth for deferred tasks | 9.0; 8.4 | 31; 35 | 17.9; 19.7 |
| FIFO; 3 ms | 12.0; 10.8 | 36; 38 | 18.2; 18.6 |
| The same, with the cores swapped | 12.0; 11.3 | 37; 35 | 18.2; 19.3 |

The ordinary queue is often empty there, so a read does not wait for queued tasks. It waits for the one that runs, at each of its
hops: the leader spent 45% of its time in evaluations and applies, and three fifths of that in tasks of over 1 ms. The next step is an
evaluation that can be suspended between commands. Running other tasks from inside it would let one cell's disk block another's writes.

Executing a read in the task that decoded it was not built for the same reason: a disk read would stop every cell on that connection.

One run each of `BenchmarkGetWithPausedLeader` and `BenchmarkLeaderFailure` at 28f13a43 gave a slowest GET of 9.7 ms, and a slowest
call of 0.18 s with a dead leader and 0.69 s with a hung one. No call failed.

## The idle node

Three nodes with 25 replicas each, all variants at once on the same three cores. The target is 0.01 cores.

| Variant | Cores per node | Context switches per node and second |
|---|---|---|
| 404d087 | 0.028 | 560 |
| The loop's timers, and periodic work on a common grid of the wall clock (chosen) | 0.023 | 390 |
| That, with an idle loop waiting in Go's poller (ede519a7) | 0.024 | 470 |

The last variant lets the monitor thread sleep. But that thread then wakes for every Go timer, and restarts at 20 µs after every
system call. It was deleted. The chosen variant was measured before it also learned to stop its watchdog while idle.
Of its profile, 46% is the runtime and `epoll`, and 15% ticks and heartbeats. Fewer heartbeats would not reach the target.
The delay meter's 20 samples per second are the most frequent remaining timer, and they decide leadership transfers.

## Tried without a gain

| Change | Result |
|---|---|
| A profile-guided build, from a profile with 25 replicas | 184.5, 183.2 and 185.5 µs against 173.6, 184.6 and 186.4, on the idle VM. It recompiles every package, in 4.5 minutes of CPU |
| Huge pages for the text, by remapping it | 281 and 250 µs against 274 and 257, in simultaneous pairs |
| Also for all anonymous memory, with `MADV_COLLAPSE` | 274 against 273. Three more runs ended without a result, for an unknown reason |
| [A record layer beside crypto/tls](tls-records.md) | None |

## What remains

A node's profile at 3,000 calls/s, after reads had lost the leader's round:

| Stage | Share | Why it stays |
|---|---|---|
| Sending and receiving in the kernel | 22% | 2.6 segments per call: the reply, a follower's answer to a read, and four Raft messages per write. A commit has no message of its own, and cells already share frames |
| Waiting in `epoll` | 7.5% | About one wake-up per call |
| Transport, loop and scheduler | 13% | Few functions have over 0.5%. They run once per wake-up, with cold caches |
| Raft driver and library, codec, call server | 12% | The same |
| Allocation | 4.4% | It is spread over dozens of sites, many of them in the Raft library. Their number was hardly reduced |

No read of a node ends in `EAGAIN`: it has as many reads as writes. Savings in user space also show less than a profile predicts,
probably because a faster loop finds fewer events per wake-up. Half of a generator's profile is the Go scheduler, which the
client's transport cannot avoid without keeping a processor of the application.
