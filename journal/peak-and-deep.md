# `peak` and `deep` on real machines

## The questions

1. **Do nodes with 3.5 times more data than memory hold for 30 minutes, through a repair and a crash of all nodes?** One machine has shown 14 times more data for
   seconds, with 3 nodes and a page cache that was evicted by hand. It has neither the disk for 48 such nodes, nor a memory limit that includes the page cache, nor the cost of a real
   packet, which is what saturated [earlier runs](deep.md). `deep` is the smallest layout with 20 replicas per node and 384 clients.
2. **Does a node carry its share of 1.2 million calls/s?** That is 12,500 calls/s on 4 cores, twice the load of `dense`, and the network takes part of those cores.
   An eighth of `peak` answers it: 12 nodes, 64 cells, 8 generators and 150,000 calls/s from 384 clients, with one rack of six killed.
3. **Does the whole region carry it, also while a rack is killed? Does one bucket reach 200,000 calls/s and a billion objects?** The generators alone need about 150 cores,
   and the bucket 300 GB of disk. `peak` runs once the eighth has been understood.

All runs below are single runs. Their machines tunnel the network through their own cores, and the hypervisor took 1 to 48% of a machine's time. **The floor's GET p99 was above
60 ms in all but one, so they show counts and correctness, and little about latency.** No answer was wrong, and no history had a violation.

## An eighth of `peak`, at cc5e1e73

No call failed at 150,000 calls/s, also with one node of twelve killed; the rack was not tried. The floor's GET p99 was 58 ms. The nodes had 15 to 28% of their cores idle, and
their processes took 111 µs per call, against 167 µs at half the rate. Every load was void: one generator lost 42% to the hypervisor, and the send lag was up to 882 ms.
One bucket went from idle to 133,000 calls/s in 80 s without a failed call, and ended with 7 partitions.

## `peak`, at 256d5d3c

96 nodes and 72 generators of 4 cores, later 32 generators; about 275 core-hours. The floor's GET p99 was 241 ms at 1.2 million calls/s, and 77 ms at half of that.

| Load | Served, calls/s | Calls that failed | Calls that a generator never sent | GET p50; p99, ms |
|---|---|---|---|---|
| 1.2 million calls/s, the first 30 s | 1,183,171 | 352,986, nearly all in the hottest bucket until its split into 7 ended, after about 28 s | 166,772 | 67; infinite |
| The next 60 s | 1,193,407 | 1,178, in 13 cells | 388,126 | 63; 2,351 |
| With a rack killed | 1,190,768 | 72,331, in 15 cells | 167,291 | 71; 2,447 |
| The same without the five slowest generators | 1,185,273 | 668 | 404,163 | 72; 2,599 |
| 600,000 calls/s with a zone killed | 599,472 | 702 | 0 | 22; 413 |

**Each of these loads is void, and each misses the required result.** A call cost the nodes 106 µs, and the floor 53 µs.

In the zone's loss, every election had ended after 1 s. The failed calls that were traced were on three nodes, whose queues held calls for 3 to 5 s during 8 s while they kept their leaderships.

| With 300,000 calls/s beside it | Failed calls | Result | Target |
|---|---|---|---|
| One bucket from idle to 200,000 calls/s in 120 s | 0 | 10 partitions. Its p99 was 0.92 times the others', and 1.25 in the last 10 s. Void for a send lag of 48 ms | 2 |
| A move of 50 million objects | 0 | 174 s; the slowest call took 628 ms; the audit passed | 30 s; 100 ms: **missed** |
| A drain of 29 nodes, with backup | 0 | 28 s, at 1.2 times the p99 | 1.5 |
| A power loss of all 99 nodes | 293,051, during it | Every cell served 9 s after the last start, and the last call failed at 9.25 s. The audit of 200 million passed | 10 s; 15 s |

**A billion objects** were imported into 64 partitions in 142 s, and audited in 42 s. At 5,000 calls/s no call failed, and the p99s of GET, PUT and LIST were 1.35, 1.62 and 1.93 times
those of a bucket of 3 million objects; the target of 1.1 is **missed**. That load began directly after the import, with cold caches, and the nodes used 0.28 cores each, which is unexplained.

## `deep`, at cc5e1e73

48 nodes of 1 core; 2.4 billion objects, imported in 678 s. The floor's GET p99 was 74 ms at first, and later 108 ms.

**At the layout's 24,000 calls/s the machines are saturated, and calls fail.** `status` showed 0.2 to 1.3% failing in the sixth and seventh minute, and the run was stopped there. A node's process got a third of its
core, the tunnel a fifth and the hypervisor a quarter. One node executed 270 calls/s with 2,100 packets/s in each direction. Its profile was flat: 19% in system calls, 15% in block reads.
The loaded region then served to compare clients, in loads of 45 s in this order:

| Client | Failed calls | GET p99, ms | PUT p50, ms |
|---|---|---|---|
| Without term checks | 4,959 | 2,351 | 185 |
| Unchanged | 8,751 | 4,284 | 271 |
| Without term checks | 701 | 815 | 146 |
| Unchanged | 8,437 | 4,284 | 282 |
| Without term checks, and with a twentieth of the hedges | 11,428 | Infinite | 218 |
| Without term checks | 1,353 | 1,455 | 168 |
| Without term checks, and with a twentieth of the hedges | 3,595 | 2,259 | 155 |

So term checks add to an overload, and a saturated node now gets none. The guess that hedges do too was wrong.

At **half that rate**, 30 minutes had 1,285 failed calls of 21.6 million: 2 in the eleventh or twelfth minute, and 1,283 while a killed node was repaired, which took 73 s. The p99s were 1.7 and 2.3 times the
floor's. After SIGKILL of all nodes under that load, the last cell served after 49 s.

### The same region at 16a99797

After a restart with the changes to rebuilds and term checks, a minute at 12,000 calls/s from cold caches failed no call. Two loads of 45 s at 24,000 failed 2,883 and 2,574, against about 8,600 before.
**The repair of a node at 12,000 calls/s failed 2,718 calls,** and took 63 s. The failures began as its 20 copies started. Only the 15 other nodes of the lost node's zone can receive them, so several got two at once,
and the three nodes with the most slow calls were among those. The likely cause is the tunnel's and the kernel's time for those bytes, which the budget does not charge. That was not profiled. Next: one copy at a time into a node of one core.

## `wide` and `peak` again

**Does `wide` fail no call after its first minute, and does a lost cell fail only its own keys,** now that the benchmark attributes calls by key? A quarter of it has passed, but not [the whole](real-links.md).
**Does `peak` carry its rate once the generators have headroom,** and saturated nodes get no term checks and give up leaderships?

### `wide` at 9da1309e

396 nodes of 1 core and 40 generators; 110 core-hours. The floor, measured afterwards, had a GET p99 of 255 ms and a PUT p99 of 708 ms.

| 300,000 calls/s | Failed calls | GET p50; p99, ms | PUT p99, ms | Send lag p99, ms |
|---|---|---|---|---|
| The first minute, from a cold start | 0 | 12.5; 201 | 300 | 26 |
| The next 45 s | 0 | 9.6; 241 | 261 | 28 |
| 90 s in which three cells are lost for 12 s each | 84,883, all of the lost cells' own keys | 10.0; 359 | 389 | 33 |

Both required results are met, and so is the target of no failure from a cold start. The other cells' p99 was 0.82, 0.66 and 0.91 times that outside the faults, but every load is void for
latency, and the layout's own check of a send lag of 20 ms failed. Proxies carried 15% of the calls of the second load.

## `quarter` again

**Is the final request path's p99 across real links no worse than that of 6d4c551?** [The earlier comparison](real-links.md) precedes the changes to the event loop, which can cost CPU time on nodes of 4 cores.

12 nodes and 10 generators of 4 cores; both regions on the same machines, loaded alternately for 30 s at 75,000 calls/s; 12 core-hours. No call failed, and no load was void.
The floor's GET p99 was 271 ms before and 143 ms after, above that of either region.

| Measure | 6d4c551 | c3e1ed02 | Ratio of the medians |
|---|---|---|---|
| GET p50, ms | 14.0, 14.0, 17.2, 16.8 | 7.3, 6.8, 5.9, 8.5 | 0.46 |
| GET p99, ms | 67, 68, 53, 77 | 80, 40, 37, 108 | 0.89 |
| PUT p50, ms | 19.7, 18.6, 22.3, 22.3 | 17.9, 17.2, 15.5, 22.7 | 0.84 |
| PUT p99, ms | 90, 74, 61, 80 | 113, 74, 71, 155 | **1.21** |
| Node CPU per call, µs | 181, 177, 199, 184 | 168, 174, 164, 167 | 0.92 |

The median GET p99 is no worse, but two of four pairs are, and the PUT p99 is worse in three. The ranges overlap, and the hosts' noise exceeds the difference. The target of half is **missed**.

## `peak` at 093a8e15

Other machines, with 96 generators; 165 core-hours. The floor's p99 was 205 ms for GETs and 338 ms for PUTs. The nodes were then restarted with eab6fb94, which
[transfers leaderships off an overloaded node](overloaded-leaders.md). Failed calls exclude those that a generator never sent, which are in parentheses.

| Load | Failed calls | GET p50; p99, ms | PUT p99, ms | Failed calls with eab6fb94 |
|---|---|---|---|---|
| 1.2 million calls/s, the first 30 s and their warm-up | 13,202 (31,481) | 59; 1,576 | 1,640 | 2 |
| The next 60 s, or 30 s with eab6fb94 | **0** | 50; 345 | 465 | 2 (63,535) |
| With a rack killed | **5,071** of 42 million | 68; 421 | 783 | 62 (31,567) |
| 600,000 calls/s with a zone killed | **4,772** of 18 million, in 5 cells | 21; 557 | 1,215 | 20,110, in 14 cells |

The region carries 1.2 million calls/s, at 105 µs per call and 1.7 and 1.4 times the floor's p99s. Those loads are void for latency, with a send lag of 92 ms or more; the zone's are not.
**The required result, no failed call while a rack or a zone is killed, is missed.** One cell acknowledged no write probe for 13 s of the zone's loss. The cause in the first run was a few slow
machines that kept their leaderships; these runs' logs were not read. The rule helped in the rack's loss and did harm in the zone's, once each, so it stays removed.

`full` and `half` did not run: `peak` and `deep` had not met their required results.
