# Measuring the capacity requirements

**Problem.** [The background budget](background-budget.md) left several required results without a measurement: data beyond memory on real
nodes, a region of 8,192 cells, and a zone's loss. The figures are in [earlier-figures](earlier-figures.md). This entry has the methods,
the runs that those omit, and the causes that the logs suggest. **No production code changed:** no candidate below could be timed.

## Data beyond memory

| Limit of the page cache | Verdict |
|---|---|
| A memory cgroup | Still available as `-cgroup`, but not run. It needs write access to the hierarchy |
| **The whole memory as the node's budget, and `fadvise` on its tables every 100 ms** | Chosen. It needs no privilege. The node's own caches are twice their default, and the page cache gives nothing |

- **A wrong measurement.** The nodes seemed to exceed a budget of 207 MiB by half. The peak included the control nodes, which have no limit there.
- **LIST reads 12 blocks, not 4.5,** without a page cache, so its 5% of the mix cause nearly half of the mix's reads.
- **Runs on two shared cores** for all processes were void as evidence of availability. One repair failed 11,153 calls, and one run with 28 times
  more data than memory failed for a reason that was not recorded. Its repetition at a lower rate failed no call. The counts of reads are from such runs.
- **One call failed in the repair with pinned cores.** Of 19 slow-call records with a queue of over 1 s, 11 were from followers, whose
  filters and indexes are cold. Follower reads may therefore cost more than they relieve when data exceeds
  memory. A run without them is the next step.

## Operations at 65% of saturation

A rolling restart and a rebuild failed calls in one of three runs each. Those runs had the highest saturation rates, and a steady p99 of 175 and
255 ms against 37 to 127, so the machine may have slowed after the measurement. The other rebuilds still had a p99 of 2 s, so there is no margin.
A run on the shared VM, which failed 50 calls, showed why three of four nodes carry the load for so long:

| Cause | Candidate |
|---|---|
| A node that has returned gets no leader for 10 s (`minLeaderUptime`). When the next node was wiped, the others led 6, 5 and 1 cells | A shorter wait while the source has slow calls |
| A cell with a learner, or with a leader younger than 10 s, is not rebalanced. One transfer was ordered in 15 s | The same |
| A new leader of a cell that has never changed its members waits `bootstrapGracePeriod`, 5 s, before it rebuilds a lost voter | Limit that wait to the cell's first term |

The copies themselves were too small to matter: each took about a second.

## A flooded cell

One account offers the saturation rate of the whole region to one bucket. No call of another account failed. The p99 in ms, in three runs:

| | Before | During |
|---|---|---|
| Other cells | 18, 22, 27 | 106, 108, 90 |
| Other accounts of the cell | 9, 13, 27 | 213, 189, 146 |

The target of 1.25 times remains **missed**. Follower reads put the flood on three of the four cores. Admission shares only the execution of calls;
their decoding and refusal, and the cell's evaluations, are tasks of the loop that no share covers. The generators also share one process.

## The cost of a node as the region grows

`TestNodeCostIsIndependentOfRegionSize` runs every node's production code on a simulated clock, with 25 replicas per node and 12 racks.
Its network has no latency, so that events coincide and use several cores. CPU times are from a machine with a load average of 80 to 120.

| Per node | 1,024 cells, three runs | 2,048 cells | 8,192 cells |
|---|---|---|---|
| Idle: writes/s to sockets | 407 to 425 | 380 | 353 |
| Idle: KB/s | 29 to 30 | 22 | 16 |
| One rack down: writes/s | 402 to 412 | 370 | 331 |
| One rack down: dials/s | 18 | 19 | 19 |
| Idle: heap, MiB | 20 | 20 | 23 |
| Idle: cores, with the simulation's own cost | 0.048 to 0.065 | 0.041 | 0.033 |
| `init`: ms of CPU per cell | 75 to 99 | 67 | 122, in the run with 99 |

The traffic does not grow. The heap grows by 3 MiB, and `init` by a quarter per cell, which is within the spread of the small region. The run with 8,192 cells needed 46 GB and ten minutes.

Real control nodes on two shared cores initialized 8,192 cells on 1,000 mock nodes in 36 s, and used 0.33 cores when idle. That run was stopped
during its drain, in which the control cell changed its leader several times while other processes used the same two cores.
