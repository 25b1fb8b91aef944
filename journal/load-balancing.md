# Balancing by cost and headroom

> **Superseded in part:** predicted utilization and copies for load, by [hot-cell-balancing](hot-cell-balancing.md).

**Problem.** Leaders were spread by calls per second, replicas by count, and buckets left a cell above 30,000 calls/s.
Machines differ by 2x and have 1 to 4 cores, and 3,600 large listings per second overload a cell.

## What a call and a node cost

| Option | Result |
|---|---|
| CPU time per cell | Go has none per goroutine, and most of it is in the shared network path |
| Fixed weights per method | A listing of 10 entries and one of 1,000 would be equal |
| Fixed weights, plus the time and response size of one read in 16 (chosen) | Each sample is capped at 2 ms, or one preemption would look like 16 slow reads |
| The process's CPU time as a node's load | Misses the network stack and steal time: one node was 23% busy while its process took 4% |
| Utilization divided by work as a node's cost | Rejected on paper. An idle machine looks infinitely slow and a saturated one fast, so a hot cell would never leave one core for four |
| Cores times a probed speed, corrected by utilization within bounds (chosen) | The probe sorts 2,048 integers three times a second, about 0.3 ms |

Machines are identified by host and affinity mask. Boot IDs would merge virtual machines that start from one snapshot.

## When to act

| Version | `quarter` on real machines, 75,000 calls/s |
|---|---|
| Leaders by calls per second | About 60 transfers in 20 s under a load that paused every 11 s. The p99 was 5 to 35 times the floor meanwhile, and twice the floor afterwards |
| Every action on predicted utilization (8403286) | Dozens of transfers, bucket moves and copies in 20 s. The p99 was 60 to 80 ms, against about 40 with automation paused |
| Moves and copies only on measured saturation; leaders only from 1.3 times the mean (chosen) | Not measured for this entry; see the simulation below |

The wrong guess was that utilization is about proportional to work. These machines are 65 to 75% busy whatever they
lead, because packets share interrupts, and serve 15,000 to 30,000 calls/s at 75 to 80%. The prediction understated their
capacity two to five times. It still ranks destinations, but no longer starts a copy, except off a follower that is three
times weaker than its leader. The price: a hot bucket is isolated only after its leader has been saturated for 12 s.

## Simulation

`go test -v ./internal/control -run 'Leaders|Hot|Intermittent'` runs the real leader against simulated machines, whose true
costs differ from its estimates and whose reports have 10% noise. Single runs at fb62efd, in simulated time:

| Case | Highest CPU demand | Actions | Actions in the last 3 minutes |
|---|---|---|---|
| A third of 12 nodes at half speed, and one hot cell | 1.04, and 0.83 after 10 s | 8 transfers | 0 |
| Another process takes 70% of a node | 1.25, and 0.86 after 10 s | 4 transfers, 2 copies | 0 |
| A cell with 10,000 calls/s on 1-core nodes, beside 4-core ones | 2.5, and 0.63 after 45 s, also without the leader's rack | 10 transfers, 4 copies | 0 |
| Flat utilization, up to 30% steal time, load with pauses | 0.70 to 0.79 | 4 transfers in the first 11 s | 0 after those |

The simulation did not predict the churn of the second version: at twice the load of the last row, it made 10 transfers
and 1 copy and then rested. Exponential backoff per cell is the guard against whatever the model still gets wrong.
