# Relief of a busy cell by a split

> **Superseded in part:** the share of the node and the slots of copies, by [split-backlog](split-backlog.md).

## Problem

A saturated 1-core cell was relieved after about 27 s, against a target of 10 s, and one run of five did not split within 60 s ([partitions](partitions.md)).
A repetition on reserved cores took 5.8 s for the count and the announcement, and 13.0 s for the copy of 477,000 keys.

## The run that did not split

It kept no logs, and was not reproduced. The code had four ways to stay silent for a minute, and each is removed. The first fits best, because that run had
the lowest saturation rate, and so the busiest machine.

| Cause | Change |
|---|---|
| Above a median utilization of 85%, only a call delay of three times the median counted as saturation. An idle cell measures none, so that median was the hot cell's own | A split uses the leader's own utilization, and its excess delay |
| The work of a cell did not count while one of its replicas moved, at 3% of a saturated node | A split does not wait for that |
| The cell had to be free of moves | Only the partition has to |
| A sample that timed out in the overload delayed the next by 15 s, and then by 30 s | 2 s, doubling |

## The share of the node

| Option | Verdict |
|---|---|
| A fixed half of the node | Not built. It would overload a cell at 70% of its capacity, which had failed no call |
| A share that only falls with the delay | Not built. It gives an overload the least, although its failures are the cost of the work times (1 + excess / share) |
| **60% up to a delay of 25 ms, down to 10% above it, and 60% again once the delay has stayed above 100 ms for 1 s** | Kept. A cell within about 15% of its capacity can still be pushed into the last state, where the queue of 3.5 s must absorb the copy |

The control cell repeats the class in each round. A field of the move was rejected: a leader of protocol 4 would drop it, and the two cells compare whole moves.

## Detection and the number of parts

- **Demand** is the leader's utilization as a multiple of 90%, or 1 with delayed calls, times the growth of the work within 20 s. Only two rises in a row are
  growth, because the first report of a step has a partial interval. Twice the demand is the number of cells, at most 8.
- Clients refuse most of an overload themselves, so the reported work can stay below the limit for ever. A leader with over 100 ms, and three times the median,
  therefore has half the limit and a demand of 2.
- The limit is three times the median cell's work, so a bucket in most cells raised its own limit. Its partitions no longer count for it.
- The moved parts are adjacent, and lie at the low end, the high end or the middle of the calls, whichever has the least data. The count of a hot range in the
  middle of a large bucket still scans one cold side.
- All moves start together, but a leader copies one per two cores. On one core, parallel copies would all end last.

## Results

`near-capacity -nodes 6 -cells 2 -objects 10000 -saturation-rate 1000 -events split` (or `ramp`), on ten reserved cores of a busy machine. The changes were not
timed separately, but the logs give each phase. The old benchmark began with a saturated cell, and the new one after 10 s without load.

| Run | Saturation, calls/s | Until the split starts | Count and announcement | Copy | Until the handoff | Failed calls |
|---|---|---|---|---|---|---|
| Before | 33,324 | Not comparable | 5.8 s | 13.0 s | 18.8 s after the split's start | 171,124 |
| Overload of 1.2 times | 47,699 | 4.9 s | 3.3 s | 2.2 s | 10.5 s | 120,640 |
| From 0 to 1.2 times in 30 s | 53,246 | 7 s | 3.1 s | 4.5 s | 15 s | 0 |

On 99 real machines of one core, with 75,000 calls/s and a bucket of 13,000, one run each:

| Variant | Parts | From the split's start to the first and the last handoff | Failed calls |
|---|---|---|---|
| With proxies | 3 | 15 s; 16 s. A new leader did not yet know the class of the moves, and copied both at once. It now waits for its slot during the copy | 14,907, in the first 9 s of cold caches |
| Without proxies | 7 | 8 s; 23 s | 0. The cell's p99 was over 1 s for 15 s |

A copy there took 12 to 20 µs per key, against 5 µs here.

## A steady load below saturation

The event `split` with a lower load factor and 4 cells, on ten reserved cores of a very busy machine, one run each. The load starts in one step, and the saturation rate is that of a closed loop.

| Fraction of the saturation rate | Saturation, calls/s | Failed with automation paused | Failed with the split | Last failure |
|---|---|---|---|---|
| 0.8 | 70,761 | 0 in 22 s | 295,609 in the following 25 s | 25 s, the end of the run |
| 0.85 | 46,515 | Not run | 13,793 in 45 s | 19 s |
| 0.9 | 55,974 | 659 in 22 s | 292,849 in the following 25 s | 25 s, the end of the run |
| 0.95 | 63,725 | Not run | 178,916 in 45 s | 19 s |

So the split fails far more calls than the load alone. The cause was not isolated. The likely one is the last state of the share above: the copy causes the delay
that then gives it 60% of the node. In both paired runs the moves started about 11 s after the split.

### Yielding first did not help

76bb2228 gave the split 1% from a delay of 100 ms on, and 60% only if that delay had not fallen by a tenth within 2 s. In a model of the node as one queue, the
old rule overloaded a node whose calls take 70%, and the new one kept the delay under 500 ms up to 95%. Real processes did not follow the model. These are failed calls
in 42 s on an idle 32-core VM, in three alternating runs with both loads at once. `near-capacity -events split` was patched to offer `-load` of the saturation rate.

| Load | 8a25a2e1 | 76bb2228 |
|---|---|---|
| 0.65 | 46,988; 22,300; 0 | 51,112; 35,658; 0 |
| 0.75 | 79,747; 37,220; 54,483 | 71,941; 22,661; 65,998 |
| The last second with a failure | 16 to 19 | 22 to 36 |

It was removed again. **So the automatic split also fails calls at 65%, and its share is not the only cause.** The saturation rate is that of 6 s on a new store, which
overstates the lasting one: with automation paused, 0.8 failed 2,131 and 5,786 calls in 22 s, and 0.68 none in four runs. These runs have no such control. Next: a profile
of the source's three replicas during the failures, for work that the budget does not charge, and for a flush of a memtable of 128 MiB in the same seconds.

## Ascending keys

A bucket above the limit of records is split in the middle, so a cut at the tail must come earlier: at 80%, if a sample of the writes ascends within the last
sixteenth of the data. A sample delays the control round by 0.5 s, so the region takes one in 5 s at most.

## Keys with an advancing prefix

Keys such as `SECOND/RANDOM` pass both periods of a sample, and have left its boundaries when the parts arrive. Each result has a new span, and so no backoff: on real
processes the load of `verify record` was split four times in 25 s, without relief. Merges start after 30 minutes, one at a time.

| Option | Verdict |
|---|---|
| A longer sample | Not built. It delays every relief, and a longer prefix defeats it |
| A backoff per bucket | Not built. It slows a bucket whose load is rising |
| **No split for a minute after one whose other partitions have at most 5% of the calls of the busy one** | Kept. It needs no state. A prefix that changes just after a useful split waits for the rest of that minute |
