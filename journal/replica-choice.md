# The replica of a read

**Problem.** On 48 machines, the loss of a zone failed 18,008 calls, nearly all in two cells whose remaining follower was short of CPU time. That node led
no cell, and took 3,700 reads/s behind a queue of 6 s. Three cases on one machine showed the same: the remedies sent reads to the sick replica.

| Former rule | What went wrong | Now |
|---|---|---|
| A hot leader, or a busy client, spreads reads by inverse latency | A leader that waits for its follower is as slow as that follower, which so got 40% | A follower over 40 ms must be much faster than the leader |
| A latency expires after 2 s, and then counts as the mean, or as 0 in the zone | Every client sent all its reads to the slow replica again | It lasts 16 times its value, and one read tries the replica again |
| An overtaken read counts as four times its wait | That is 40 ms for a replica that takes seconds, and for one with a pause of 10 ms | One read per replica is timed until its own reply |
| A *late* connection, with a weight of 10⁻⁹ | A second scale beside the latency | Deleted: the silence is part of the estimate |
| One budget of hedges for all cells | A sick cell could hedge all its reads, and left none to the others | One per cell. A hedge that is answered promptly is refunded |
| No hedges for a throttled account | A refusal by the leader kept the reads there | Deleted |
| Any replica takes a hedge | It added to the load of the slow one | Only one that should answer in half of the read's wait |
| A refusal by the leader throttles the account | The followers had capacity | Not if a much faster follower takes the read |

The change is in the client alone, and does not touch how a read is confirmed.

The first version (14d3a2a2) gave one slow sample the whole lifetime. After two brief outages a client then avoided both followers for up to 10 s, which
failed `TestFollowerReadsAreLinearizableAndSurviveMinorityFailures` in half of its runs. The lifetime now starts at 1 s and doubles.

## Options that were not built

| Option | Why not |
|---|---|
| The leader is hot only for its own delay | A busy client, `Zone` and `FollowerReads` spread without that report. A leader can also be hot and wait for a follower |
| Always the replica with the lowest latency | The starved follower and its leader have the same, so noise would decide |
| One estimate per node, for all cells | It has more samples, but a flooded cell would move the reads of its neighbors to followers |
| A hedge delay per cell | A client with 6 calls/s per cell needs seconds to notice that the whole region has slowed, and would hedge every read meanwhile |
| 40 ms beyond the least latency of the route | A route that begins during the fault, as after a zone's loss, has no fast sample |
