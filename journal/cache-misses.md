# Cache misses, and what else a call that shares no packet costs

**Problem.** With 384 clients a call cost the nodes 0.86 of what it did at 6d4c551, and the target is 0.5. [The profile](cpu-budget.md#the-profile-at-a925eb3)
is flat, and functions of one line take 1 µs per call in it.

**Decision.** The loop loads a connection's objects together, and two smaller costs are removed. **The first saves about 2%, and the others 1% by the
profile. No change of the protocol or of the scheduler that was tried saved over 3%.**

## The method

Three runs of two builds cannot tell 3% from 0. So one build had all variants behind switches, which every node set from a hash of the wall clock every
200 ms. Each process recorded its CPU time and its calls per interval, and a regression gave each switch's effect, with the highest 8% of the intervals clamped.
The standard error is 0.7 to 1.2% after 30 s. Where the generators recorded their CPU time too, it served as a control for the host's noise. The method misses effects that outlast an interval, such as the size of the heap.

All runs had 3 nodes of 2 cores, 384 clients with TLS and 500,000 objects, on ten reserved cores of a busy VM. *High* is 4,000 calls/s and 8 replicas per node,
which cost 209 to 249 µs per call. *Low* is 1,300 calls/s and 25 replicas, which cost 350 to 393 µs.

## A miss costs 650 ns

A C program slept for 100 µs, and then followed 20 pointers among 20,000 lines of 256 MiB. Two runs, in ns per load:

| | One after the other | Prefetched together |
|---|---|---|
| Small pages | 651, 669 | 155, 154 |
| Huge pages | 403, 414 | 95, 89 |

A client's connection is used every 55 to 170 ms, so none of its state is cached. The reader and `crypto/tls` reached about 20 objects, each through
the previous one. A `WorkingSet` listed them once, and the poller loaded them when input arrived. It found those of `crypto/tls` by reflection.
In a profile of 290 µs, the loads take 6.4 µs, and TLS, the transport and the rest of the loop fell by 11.

Huge pages were tried again, by collapsing the memory of one node of three during a run. The heap alone gained nothing against the other two nodes, and all
memory about 5%, which includes the page faults that it made unnecessary. The kernel had already mapped the text with huge pages, which may explain [the earlier result](deferred-tasks.md#tried-without-a-gain).

## Each change alone

Change of node CPU per call in µs, one value per run. The standard error is 1.3 to 1.8 for *high*, and 2.7 to 4.1 for *low*.

| Change | High | Low | Cost elsewhere | Decision |
|---|---|---|---|---|
| Load a connection's objects together | −3.3, −5.5 | −9.2, −4.5 | None measured | [Removed later](#the-prefetch-was-removed) |
| Also its current buffers | −1.5 | +5.2 | | Dropped |
| Also a replica's and the Raft library's objects | 0.0, −0.8 | −7.3, +0.4 | | Dropped |
| Postpone the loop's alarm once its timer is stopped (c51c8146) | +0.9, +0.3 | −2.1, −4.7 | The control fell as much in the last run. Context switches did not fall | Removed |
| The second follower gets its appends every 6 ms, and the leader syncs at once | −2.6 | −5.1 | High: writes take 0.2 ms longer on the leader, and 5.2% instead of 2.3% over 4 ms | Dropped |
| At least 250 µs between two waits | −3.9 | +18.9 | High: writes take 0.8 ms longer | Dropped |
| A leader's sync always waits up to 8 ms | +0.8 | −7.3 | A slow follower would delay a write by as much | Replaced by the next row |
| It waits 6 ms once the entry is committed (52f23d56) | +0.2 | +0.4 | Writes take 0.04 to 0.09 ms longer | Removed |
| That, with 1 ms before the commit | +1.5 | +1.5 | | Dropped |
| A leader's sync never waits | +1.0, −1.1 | −7.3, −1.4 | [10% more bytes](log-journal.md#how-long-to-wait) on the disk. Low: writes take 0.07 to 0.08 ms less | Dropped, for the bytes |
| The loop never adds a goroutine | −5.8 | −0.5 | Limits a node to one core | Dropped |
| It adds one after 2 ms instead of 1 | −5.5 | −4.6 | High: 8.6% instead of 8.1% of the reads take over 2 ms, ±0.6. [3 ms raised the p50](event-loops.md) on real machines | Dropped, for the p99 |
| Deferred tasks add none | −0.8, −2.0 | −6.0, −1.4 | | Dropped |
| It adds one after 0.4 ms instead of 1 | +5.9 | +6.9 | High: 1.1% instead of 1.7% of the reads take over 2 ms | Dropped |
| The loop yields its processor every 2 ms, instead of before each wait | +1.9 | −4.4 | A goroutine that a task resumes can wait 9 ms | Dropped |
| No marker after a sync, as a bound | 0.0 | −4.6 | A damaged last record passes for torn | Dropped |
| Idle goroutines of the loop wait in a futex, and so skip Go's scheduler | +1.4 | +6.8 | | Dropped |

Two changes were not timed alone. In the profiles of *high* and *low*, the maps of the clients' reported results took 1.4 and 2.8 µs, and are now updated once per 64 results.
The zeros of spare segments took 2.3 µs in the first, mostly to allocate and copy them, and now come from one buffer.

**Wrong guesses:**

- That the second follower is worth a tenth. Its messages and its Raft work are 8% of the profile, but the leader's sync replaces its sync, and a batch still wakes two nodes.
- That a sync which no call awaits is cheaper later. Probably it then runs with cold caches and in a wake-up of its own.
- That a second goroutine is expensive because Go wakes three threads for it. Each of the 0.8 additions per 100 calls costs 700 µs with or without that. The likely cause is the other core's cold cache.
- That the wait of a leader's sync explains a higher PUT p50 on real links. With a round trip of 3 ms whose delays were 70% exponential, writes took 9.9 ms with and without it, ±0.1.

One run each after the changes, on three busy cores, gave a slowest GET of 12 ms with a paused leader, and a slowest call of 0.12 s with a dead leader and 0.68 s with
a hung one. No call failed. The last run was void for its send lag, and none had a baseline beside it.

## Why the rest stays

| Cost, of 281 µs in the profile of *high* | Cause | What would remove it |
|---|---|---|
| 2.55 exchanges per call: 79 in the kernel, 35 in TLS and the transport | The reply, a term check for three quarters of the calls, and four messages per write. A commit has no message, and a peer's cells share frames | A clock instead of the check, or batches, which need a delay |
| Of that, 23 to wake a core or be woken | An interrupt between virtual CPUs | Busy polling, which lost |
| 0.32 syncs: 26 | 7 are the one instruction that notifies the virtual disk | [A gap between commits](log-journal.md#how-long-to-wait), for 70% of the PUT p50 |
| Raft: 22, and 4.5 of the allocation | The library builds a message for each local step | Another library. Half of it would be 5% |
| Storage, cell and call server: 67 | Their caches are cold too. At 6d4c551, a saturated node needed 41 | Less work per call |

No read of a socket returns `EAGAIN`. The garbage collector takes under 1%, and no allocation site over 0.3%. The Raft library makes about 120 allocations
per write, and the driver about 20.
At *low*, receivers also send 1.4 immediate TCP acknowledgements per call, because their connections were idle. Delaying them would mostly move their cost to a timer, and was not tried.

Nodes that share only one cell would spend about 5% of their packets on heartbeats at *low*, by arithmetic. Appends could replace those, but they carry the round trips and
stall reports that move leaderships. The benchmark's nodes share many cells, and so cannot show that gain.

## The nodes' share of the p99

At *high*, 1,217 tasks of three nodes took over 0.4 ms in 20 s, which was 2.6% of the time. They were of every kind: 348 executed calls, and 286 only wrote to a socket.
That points to a thread that loses its core, and not to one long task. `io_submit` had 70 and the marker 6, so the disk hardly blocks the loop.

## The idle node

Three nodes with 25 replicas each, four regions at once on three busy cores, two windows of 5 s. The target is 0.01 cores.

| Variant | Cores per node | Context switches per second |
|---|---|---|
| Unchanged, in two sets of runs | 0.029, 0.025; 0.027, 0.026 | 442, 419; 425, 443 |
| An idle loop gives up its processor and waits without a timeout | 0.031, 0.029 | 688, 646 |
| The delay meter takes 2 samples per second instead of 20 | 0.027, 0.023 | 380, 357 |
| Both | 0.027, 0.023 | 501, 463 |
| One tick and heartbeat per second | 0.020, 0.023 | 412, 433 |
| All three | 0.019, 0.021 | 400, 442 |
| That, with reports, gossip and all other periodic work at a quarter of their rates | 0.010, 0.012 | 205, 277 |

| Share of the idle profile | |
|---|---|
| Go's scheduler, mostly for the timers and gRPC calls below | 21% |
| Reports to the control cell and gossip, with gRPC | 16% |
| Ticks and heartbeats | 18% |
| The loop's wait, which ends every 9 ms | 15% |
| The runtime's monitor thread | 11% |
| The load monitor, inspections of replicas and other periodic work | 12% |
| The entries that advance span time | 4% |

Only the last variant meets the target, and it detects failures four to five times later. None was kept. The first loses because the monitor thread
restarts at intervals of 20 µs after each of its sleeps.

## The prefetch was removed

c51c8146 against its parent, on an idle 32-core VM at 4,000 calls/s per node, in five alternating runs of 12 s:

| | Without | With |
|---|---|---|
| Node CPU per call, µs | 186.0, 176.4, 170.2, 169.5, 166.3 | 172.6, 169.6, 168.6, 165.9, 174.9 |
| GET p99, ms | 2.7, 2.4, 2.1, 2.5, 2.5 | 2.7, 2.4, 2.3, 2.6, 2.7 |

The ratio of the medians is 0.997, inside the parent's range. A gain of 2% would not show there, but neither would it pay for unsynchronized reads and for
reflection on the unexported fields of `crypto/tls`. The commit is reverted.
