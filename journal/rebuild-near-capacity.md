# A rebuild near capacity

**Problem.** Four 1-core nodes at 65% of their saturation rate leave three at 87% when one is wiped. Calls then waited for up to 4 s, or failed.
`near-capacity -events rebuild,rebuild,rebuild` now wipes the next node each time, and at 68% it reproduced that in most runs.
The return of leaders in a rolling restart was suspected, but the rebuilds were as slow without a restart before them.

## Causes

In a profile, the surviving nodes spent a fifth of their core on flushes, compactions, the copy and its garbage.

| Cause | Change |
|---|---|
| The leader made a checkpoint even when a follower sent the files, so each survivor flushed all nine stores | **L:** the leader makes it only when it sends |
| A flush is urgent, and unpaced, once half of its own size has been written again. The early flush of a checkpoint is small | **U:** its urgency follows the size of a full memtable |
| Those flushes start compactions, whose guaranteed 20% exceed the headroom | **C:** without urgency, that share falls to an eighth between 100 and 800 ms of delay |
| Each cell has one batch per turn of the loop, so the busiest bore the whole deficit: 3.9 s on a node that also served calls promptly | **B:** beyond a delay of 250 ms a cell's batches grow, up to 8 ms |
| A leader evaluated or applied one entry per turn, so its write rate fell as the turns grew longer | **A:** with a backlog it continues for the loop's time slice |
| A new leader waited 5 s before it rebuilt a voter of a cell whose members had never changed | Limited to new cells, and **reverted**; see below |

## Each change

Three rebuilds per run at 68%, three regions at a time on a 32-core VM whose host was contended. Each figure is the slowest call of a run, in ms.

| Variant | Three runs | Flushes and compactions, % of a survivor's core |
|---|---|---|
| None | 4,034, 4,830, 15,985 failed | 11 to 12 |
| A, B | 27,455 failed, 292 failed, 3,303 | 11 to 12 |
| L, U | 1,099, 3,954, 3,438 | 6 to 7 |
| L, U, C | 2,759, 1,812, 2,127 | 5 to 6 |
| **A, B, L, U, C** | 1,290, 1,426, 1,426 | 4 to 5 |
| The same, and flushes yield like compactions | 34,719 failed, 3,049, 798 | 5 to 6 |

A and B were the first guess, and alone they gain nothing: they divide a deficit, and do not shrink it. A slower flush delays the copy, and so the node's return.

## The confirmation failed

With all changes and [the backlog rule](split-relief.md), three regions again ran at a time, at 65%.

| Run | Saturation, thousand calls/s | Failed calls in four rebuilds | Rolling restart | Drain | Rack's loss |
|---|---|---|---|---|---|
| 1 | 99 to 101 | **53,921**, 0, 0, 0 | 0 | 0 | 0 |
| 2 | 119 to 124 | **6,711, 2, 21,115, 5,379** | **1,380** | **88,576** | 0 |
| 3 | 112 to 115 | 0, 0, 0, 0 | 0 | 0 | 0 |

cc5e1e73 failed one call in nine rebuilds between those runs, at saturation rates of 78 to 100 thousand, and beside regions that used half the CPU. The two are
therefore no pair, and **the runs exclude neither a regression nor a gain**. All three regions of run 2 failed calls, which suggests that the machine slowed after
it had measured the highest rate. That was not verified.

The margin is small by construction. The saturation rate is measured in 6 s, before any flush or compaction, so 87% of it is about all that a node sustains.

On reserved cores, two alternating runs of two rebuilds then failed 0, 0 and 2,109, 43,964 calls, against 0, 81,895 and 0, 0 for cc5e1e73.

**A mistake in B.** Up to here, a cell that had refused a call got no longer batches, so that a flood would not. But a growing backlog is first refused at a
delay of about 1 s. The logs showed the busiest cell's delay growing by 0.9 s per second from then on, while another node's stayed below 1 s. The condition is removed: in a
lasting flood, refusals hold the delay at 250 ms, where B gives nothing.

Without that condition, one run failed 7,828, 0, 0 and 0 calls in four rebuilds, and none in a drain.

**The first rebuild of a region** failed calls in four of those six runs. Two changes that the table of variants lacks were suspected, and each ran three times:

| Variant | Saturation, thousand calls/s | Failed calls |
|---|---|---|
| The grace period of 5 s restored | 114, 109, 124 | 59,873, 0, 0 |
| The same, without [the loop's yield](bugs/cold-listing-starves.md) | 130, 99, 128 | 18,706, 0, 0 |

Neither explains it. The grace period is restored, because its removal showed no gain. The first rebuild may coincide with the first
flush of every store, which is a guess.

## A pair at one rate

`-saturation-rate 120000 -events rebuild,rebuild` offers both builds 78,000 calls/s. Two alternating runs on reserved cores of a busy VM:

| | Failed calls in each rebuild |
|---|---|
| cc5e1e73 | 30,822, 34,958; 1,723, 52,523 |
| All changes, before the grace period was restored | 0, 8,715; 0, 5,977 |

The second build also has the other changes to the request path since cc5e1e73. With the grace period, at 65% of 111,000 calls/s, a rebuild and a rolling restart
failed no call, and the rebuild after them 17,327. **A rebuild at 65% still fails calls.**

**Open.** In one failed run, the source of five copies served a third of its usual rate for 2 s, although flushes and copies are guaranteed only 40%.
A pacer charges a step of over 0.5 ms as 50 µs, so it may undercharge work that the kernel preempts.
In the first second after the kill, calls already queue for 0.5 s on all survivors. That was not profiled.
