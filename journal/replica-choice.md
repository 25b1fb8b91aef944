# The replica of a read

**Problem.** On 48 machines, the loss of a zone failed 18,008 calls, nearly all in two cells whose remaining follower was short of CPU time. That node led
no cell, and took 3,700 reads/s behind a queue of 6 s. Three cases on one machine showed the same: the remedies sent reads to the sick replica.

| Former rule | What went wrong | Now |
|---|---|---|
| A hot leader, or a busy client, spreads reads by inverse latency | A leader that waits for its follower is as slow as that follower, which so got 40% | A follower over 40 ms must be much faster than the leader, unless the leader is the bottleneck |
| A latency expires after 2 s, and then counts as the mean, or as 0 in the zone | Every client sent all its reads to the slow replica again | It lasts 16 times its value, and one read tries the replica again |
| An overtaken read counts as four times its wait | That is 40 ms for a replica that takes seconds, and for one with a pause of 10 ms | One read per replica is timed until its own reply |
| A *late* connection, with a weight of 10⁻⁹ | A second scale beside the latency | Deleted: the silence is part of the estimate |
| One budget of hedges for all cells | A sick cell could hedge all its reads, and left none to the others | One per cell. A hedge that is answered promptly, within 40 ms at most, is refunded |
| No hedges for a throttled account | A refusal by the leader kept the reads there | Deleted |
| Any replica takes a hedge | It added to the load of the slow one | Only one that should answer in half of the read's wait |
| A refusal by the leader throttles the account | The followers had capacity | Not if a much faster follower takes the read |

The change is in the client alone, and does not touch how a read is confirmed.

The first version (14d3a2a2) gave one slow sample the whole lifetime. After two brief outages a client then avoided both followers for up to 10 s, which
failed `TestFollowerReadsAreLinearizableAndSurviveMinorityFailures` in half of its runs. The lifetime now starts at 1 s and doubles.

[A regression](bugs/followers-never-retried.md) left the followers untried while the client's mean was that of a slow leader.

## No remedy is worse than none

All runs are on four cores of a machine with a load average near 100. Single runs there differ by a quarter, so builds were compared while they ran side by side.

**One sick replica** in a complete cell, from the first second of the fault, with 32 clients and 20% PUTs. No call failed in any run.

| Fault | Calls/s | Slowest call in three runs, ms |
|---|---|---|
| The leader has 3% of a core | 5,000 | 2,772, 2,049, 1,011 |
| A follower has | 5,000 | 26, 16, 18 |
| The same, with the clients in its zone | 5,000 | 22, 36, 19 |
| The leader's disk has 50 reads/s | 1,000 | 1,362, 1,546, 1,789 |
| The same, with only PUTs | 200 | 1,246, 1,286, 1,321 |
| A follower's has, with the clients in its zone | 1,000 | 36, 30, 22 |

With the third replica down, GETs are about as fast as reads that have no remedy; see [starved-follower-outage](bugs/starved-follower-outage.md).

**Saturated replicas.** A wrong guess was that the limit of 40 ms needs no exception, because followers that are twice as fast as a saturated leader would be in full
use. They were not. Listings of one bucket, on nodes with a quota of 20% of a core, at 9,000 calls/s. Each row has the p50 in ms of 05b57e44 beside it:

| When a delayed follower gets its share | New | 05b57e44 |
|---|---|---|
| Never | 347, 89 | 101, 50 |
| The leader's loop is saturated, and the cell has a replica to spare | 110, 137, 77 | 59, 67, 53 |
| The leader is hot or saturated, and the same | 80, 66 | 87, 58 |

That left the incomplete cell, which a zone's loss on 48 machines pointed to. There the leader's own queue tells an overload from a wait for the follower. Goodput
with one replica down, a quota of 15% and 4,000, 4,000, 6,000 and 6,000 offered calls/s:

| Client | Calls/s |
|---|---|
| 05b57e44 | 2,704, 4,062, 5,633, 4,606 |
| Without the leader's queue | 2,716, 3,906, 5,360, 4,185 |
| **A read that spent most of its time in that queue also ends the limit** | 2,772, 4,046, 5,784, 4,706 |

So the rules are not as few as intended: five were deleted or merged, and the limit of 40 ms needed two exceptions.

**A healthy region.** 8 cells, 48 clients, 4,000 calls/s, in µs per call. The builds are whole, so they include other changes. The new one is 011fead4.

| | 05b57e44 | New |
|---|---|---|
| Nodes | 164.7, 133.7, 126.7, 167.4 | 169.0, 137.8, 130.4, 164.5 |
| Client | 88.4, 78.3, 73.2, 90.2 | 89.7, 79.1, 74.1, 90.6 |

The client needs about 1% more, and the nodes 3% more to 2% less. Neither build had over 7 follower reads or 54 hedges in 24,000 calls, so the nodes got the
same calls. What the difference consists of was not isolated.

**Hedges.** While one disk is just at its limit and the others are not, refunded hedges reached 18% of the reads. The earlier limit was 5%.

## Options that were not built

| Option | Why not |
|---|---|
| The leader is hot only for its own delay | A busy client, `Zone` and `FollowerReads` spread without that report. A leader can also be hot and wait for a follower |
| Always the replica with the lowest latency | The starved follower and its leader have the same, so noise would decide |
| One estimate per node, for all cells | It has more samples, but a flooded cell would move the reads of its neighbors to followers |
| A hedge delay per cell | A client with 6 calls/s per cell needs seconds to notice that the whole region has slowed, and would hedge every read meanwhile |
| 40 ms beyond the least latency of the route | A route that begins during the fault, as after a zone's loss, has no fast sample |
