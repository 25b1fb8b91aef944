# Confirming reads from the client

> **Superseded** by [request-path](request-path.md), and then by [quorum-reads](quorum-reads.md).

**Problem.** A leader cannot know by itself that it still leads. Raft's ReadIndex asks the followers after the read arrives, so
a GET takes two round trips, plus the wait for the previous round. The target is 1.5 times the latency of one.

| Option | Round trips | Needs a clock | Extra messages |
|---|---|---|---|
| ReadIndex | 2 to 3 | no | One round per batch of reads, shared with replication |
| Lease | 1 | yes | None |
| Term check: the client probes a follower while the leader reads | 1, the slower of two | no | One exchange per read |

`small` layout on real machines, 37,500 calls/s, echo p50 2.3 ms and p99 6 ms. Single runs of 15 s. The two pairs differ in
other settings, so compare only within a pair.

| Pair | Variant | GET p50 / p99 ms | PUT p50 / p99 ms | Server µs/call |
|---|---|---|---|---|
| 1 | Term check | 7.3 / – | 11.2 / – | 238 |
| 1 | ReadIndex | 10.9 / – | 13.8 / – | 227 |
| 2 | Term check, 10 s after a restart | 8.8 / 51 | 14.8 / 67 | 229 |
| 2 | ReadIndex, warm | 12.9 / 46 | 18.6 / 60 | 214 |

The term check takes a third off the median for 5 to 7% more CPU. It did not improve the p99 in these runs, in which the
nodes were 75 to 85% busy.

**Decision.** Use both. The client checks terms while it has at most 32 calls in flight to the cell. Above that one ReadIndex round
covers many reads. The threshold was not tuned. ReadIndex is also the fallback for every doubt: a late follower, a later term,
a joint configuration. The term check therefore has no recovery logic of its own.

Sharing one probe among several reads was designed and dropped. A probe confirms only reads that began before it was sent, so
sharing brings back the wait for the next round, and ReadIndex already covers that case.

`Config.DisableTermCheck` remains for a client that is far from the followers.

## Repeated with 32 clients

The same layout at f4c590b, three alternating runs of 10 s. The last row skips the confirmation, which is unsafe and bounds what any lease could gain.

| Variant | GET p50 ms | GET p99 ms | PUT p99 ms |
|---|---|---|---|
| Term check | 7.0, 7.3, 5.3 | 32, 25, 25 | 54, 45, 45 |
| ReadIndex | 12.1, 10.2, 10.4 | 41, 41, 39 | 51, 54, 52 |
| No confirmation | 4.5, 4.0, 4.0 | 18, 20, 21 | 37, 42, 43 |

The empty call had a p99 of 4 to 8 ms, so even a lease would miss the target of 1.5 times that. The decision stands.
