# Admission and overload

> **Superseded in part:** inline execution, by [request-path](request-path.md);
> workers, by [event-loops](event-loops.md).

**Problem.** A call is cheapest on the goroutine that read it from the socket. But that goroutine serves all cells of the node,
so a stalled or flooded cell must not keep it. Overload must cost the flooding account only, and must not lower goodput.

## Where a call runs

| Option | Outcome |
|---|---|
| A goroutine per call, or always a worker | Not built. One more wake-up per call, which [transport.md](transport.md) puts at about 30 µs |
| Always inline | Not built. One stalled disk blocks every cell on the connection |
| Inline while the cell uses under half a core, otherwise its own workers (chosen) | A watchdog gives the connection a new reader if an inline call takes 10 to 20 ms |

Busy workers yield through the network poller, because `runtime.Gosched` does not make the runtime poll sockets.

## What went wrong

Each row is a version that passed its unit tests.

| Symptom | Cause | Change |
|---|---|---|
| A saturated leader used 136% of 2 cores | Probably: an idle processor's thread answered the yield, and its wake-up time looked like load | No yield while a processor is idle. The gain was within the noise of the machine |
| A closed loop of 2,048 calls had 1.4% errors | The node refused on the age of the oldest queued call, which stays high until the queue is empty. Windows collapsed | Scale that age by how much the queue has shrunk: 0 errors |
| On real machines 1 to 8% of calls failed with 15 to 20% of CPU idle | The same collapse. Also suspected: yields could take half of the only worker's time. The client gave up after a fixed second | Yields take a fifth at most; a cell keeps workers for half the cores; a call waits for half its timeout |
| After a power loss a cell executed 1,400 calls/s and refused 12,000 | An account's window was forgotten whenever all its calls were backing off, and small windows of many accounts add up | Windows persist; a refusal also pauses the account; a backlog under 8 calls is not refused |
| Simulated 3x overload gave 83 to 85% goodput | Calls were sent just before their timeout and executed after it | A throttled call with under a quarter of its timeout left fails in the client: 98 to 100% |
| 3 of 32 clients of one account starved | Windows grew in proportion to their size, which preserves inequality | Growth by the square root. In simulation the worst client rose from 6–17% to 39% of an equal share; refusals with 100 accounts rose from 7% to 12% |

Reads and writes of an account first had separate queues, so that writes waiting for a move would not delay reads. Under overload
that gives writes half of the turns instead of a quarter. They now share one queue.

The last two rows were reproduced in seconds once clients and admission ran together on a simulated clock against a disk of fixed
capacity (`internal/callserver/overload_test.go`). That test should have been written first.

## Results

`test/request-path.sh overload neighbor` at commit f757f1e: 3 nodes of 2 pinned cores, TLS, 8 generators, an otherwise idle
32-core AMD EPYC machine, three runs.

| Measure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Peak of one cell, closed loop of 2,048, calls/s | 83,074 | 79,709 | 89,171 |
| Successful calls/s at 3 times that rate | 84,555 | 90,461 | 94,276 |
| p99 of other cells without a flood, ms | 2.6 | 2.4 | 2.3 |
| The same while one bucket is offered 500,000 calls/s | 7.5 | 7.7 | 8.8 |
| p99 of other accounts in the flooded cell, ms | 15.6 | 15.7 | 23.4 |
| Failed calls of other cells and accounts | 0 | 0 | 0 |

- Goodput meets its target of 90%. A run of 4 s showed only 35% (on a loaded machine), and the flood in `neighbor` reads low too:
  calls count by their scheduled time, and the cell spends those seconds on calls that clients queued during the warm-up.
- **An unchanged p99 is missed** when all cells share the same three small nodes. Not profiled. Admission controls only reads and
  evaluation; the flooded cell's apply, flushes and garbage collection use the same two cores. Keeping a core free for other
  cells is the next thing to try, at the price of a lower peak for a hot cell.
- The accepted calls of an overloading account wait up to three quarters of their timeout. A shorter limit failed calls during
  stalls on real machines, and bridging a stall was judged more important.

## The backlog of an election

On `small`, cutting off one node made calls of one cell wait for 3 s, and 234 failed at one of four generator machines. The 0.8 s of calls that had
waited for the election exceeded the 250 ms limit at the new leader, the clients halved their windows, and the windows grew back slowly.

| Version | Result |
|---|---|
| Always admit a quarter of the timeout | In the simulated overload the worst client fell from 35% to 12% of an equal share |
| Admit more in the first 2 to 4 s of any backlog | On real machines no call failed in two node losses, and p99 recovered within 2 to 4 s. In simulation refusals doubled, and goodput fell to 87% with the longest limit |
| Admit half of the timeout for 5 s after an election (chosen) | An overload behaves as before |

## A flood with follower reads

`test/request-path.sh neighbor overload` on a machine that was a third busy, single runs. A flooded cell now loads all three of its nodes.

| Version | Other cells' p99 alone; in the flood, ms | Successful flood calls/s in those 4 s |
|---|---|---|
| c87c9ff, leader only | 3.8; 16.3 | 8,000 |
| ea5420b | 4.0, 4.7; 22.8, 22.5 | 61,000, 53,000 |
| … without pacing while frames are full (dropped) | 5.9; 23.9 | 61,000 |

No call of a neighbour failed, but the miss has grown, and pacing is not its cause. At 3 times a peak of 129,300 calls/s, 141,200 succeeded.

## Any new backlog

Cold caches and stalls leave the same backlog as an election ([hot-cell.md](hot-cell.md)), so the rule for elections was replaced. The simulated 3x overload has a
capacity of 5,000 calls, and its test allows 1,000 refusals. Before, 100 accounts had about 600.

| Version | Successes of one account | Refusals of 100 accounts |
|---|---|---|
| 2 s until the first refusal, then 250 ms | 4,500–4,540 | 1,140–1,160 |
| 2.5 s, falling to 250 ms over 15 s; from 1 s | 4,460–4,520; 5,000 | 1,230–1,240; 960 |
| From 2.5 s, with the wait scaled up by the queue's growth, at most 4 times (chosen) | 5,000 | 755–830 |

The last version first starved late clients, at 10 to 18% of an equal share, because early ones filled the queue's memory. A full queue now
lowers the limit at once: 37 to 44%. A cell at half speed for 4 s, with 40 clients, failed 11 to 58 of 7,000 calls before, and none now.
At a quarter of its speed for 3 s it still fails some.

## Refusals failed calls that the queue would have served

On a slow set of machines (663 µs per call instead of about 520), three cold regions of `skewed` failed 49, 2,120 and 6,755 calls.
All had waited in their client after a refusal. The logs showed two causes.

- **A refused call could not return.** It was admitted only below half of its *remaining* timeout, while new calls were admitted up
  to 2.5 s. The first backlog peaked at 2.2 to 2.4 s.
- **The limit fell with the age of a backlog, even one that did not grow.** During the relief copy the cell was 2% short of the
  offered rate, with a p50 of 0.9 s. The limit had reached 250 ms, so clients were throttled, and the unlucky ones held a call for 3.75 s.

The limit is now 3.5 s or three quarters of the remaining timeout, and falls only from the first refusal. The price is that an
account's calls can wait for up to 3.5 s for as long as its backlog does not grow. Other accounts have their own queues.

**Real machines did not confirm a gain.** With the new limit (4149b35), two cold regions on the same machines failed 2,690 and 3,508
calls. Nearly all of those fell in the warm-up, and so not in the relief copy. On one machine, the failures under
[a one-way partition](promise-check.md) fell from 456 to 147.
