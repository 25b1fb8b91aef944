# Transferring leaderships off an overloaded node

**Open.** A rule was built and removed again, because no measurement showed its gain. Commit eab6fb94 has it, with its tests.

**Problem.** On 96 machines of 4 cores and unequal speeds, at 600,000 calls/s, a zone was killed. All elections ended within 1 s, but 702 calls
failed on three nodes. Their admission queues held calls for 3 to 5 s, and they kept all of their leaderships for 11 s.

## Why nothing relieved them

The figures are from the logs of that run. The mechanisms are by reading.

| Mechanism | Cause |
|---|---|
| The rule for [slow leaders](slow-leaders.md) | The call delay omits the admission queue. Each cell gets one time slice per pass of the loop, so Raft's tasks do not wait behind the queued calls. With a queue of 4.96 s, a node had a process delay of 1.6 ms and a log sync of 21 ms. Five times the peers' excess delay is subtracted from that |
| The choice of a new leader | A follower reports the queue of its own cell, which is empty unless clients spread their reads. One of the three nodes won six elections, and another three |
| Hedges | They cover a twentieth of a client's reads, and no write |
| Spread reads | They need one hot replica, at 1,000 lookups per core and second. A node can be overloaded by a dozen cells below that |
| The balancer | The control leader changed with the zone, and the new one counts `minLeadershipAge`, 10 s, from its own first observation of each term. Its first transfers off these nodes came after 11.8 s |

## The rule

| Question | Choice | Reason |
|---|---|---|
| Signal | The longest wait on the node, apart from the account with the longest, in four consecutive ticks | One account's flood then causes no election |
| A backlog after an election | Ignored while the number of queued calls falls | The age of the oldest call grows until a burst has drained |
| Which cell leaves | Any but that with the longest wait, one per 200 ms, within the budget for congestion | That cell may overload any node |
| Threshold | 150 ms after the discount for congestion | Not tuned |
| Successor | Its node's signal, which replaces the cell's queue in the heartbeat response if it is longer, is under a quarter of the leader's | A saturated region has none |
| A voter that declines | Eligible from 0.9 s more. A replica leaves once in 30 s | Every node with a hot replica declines. The first version excluded them |

## Measurements

`near-capacity -nodes 6 -zones 3 -cells 48 -objects 500000 -events zone-loss,zone-loss` at fixed rates, with a busy process on the core of one
surviving node. The versions alternated on ten reserved cores of a busy machine, with data on a tmpfs. Each run has a new routing hash and placement.

| Calls/s | Failed calls before | With the rule | p99 in ms before | With the rule | Transfers by the rule |
|---|---|---|---|---|---|
| 58,000 | 29,357; 17,171 | 0; 0 | Infinite | 494; 381 | 1 |
| 62,000 | 0; 0 | 0; 0 | 1,290; 1,078 | 1,015; 767 | 2 |
| 62,000 | 0; 0 | 0; 0 | 366; 1,370 | 603; 767 | 1 |
| 80,000, above the survivors' capacity | 118,057; 159,630 | 242,101; 45,169 | Infinite | Infinite | 8 |

The first run without the rule reproduces the problem: the slow node queued calls for 1.2 to 3.6 s, and its first leader left after 7 s. But the first row is
no evidence of a gain. The rule's one transfer was on another node, and the unchanged code failed nothing at a higher rate. The saturated region had no storm of transfers.

The event `slow-node` failed no call in either version, with one busy process at 89,000 calls/s or two at 80,000. Four cores limited the generators.

**Next.** Six 1-core nodes are a poor model: a slow node's peers are congested too, and most cells are busy enough to be hot. The rule needs a run on many machines, or
a fixed placement with idle successors. The discount and the budget for congestion may delay it there too. A shorter `minLeadershipAge` for a source with slow calls was not tried.

**Test.** `TestKnownIssueReplicaDoesNotReportTheOverloadOfItsNode` covers only the second cause.
