# A read in one round trip, without a clock

**Problem.** A leader confirmed each read by a round to a follower after the read had arrived. A GET took 2.7 round trips,
and [half of it](where-time-goes.md) was that round. A [first term check](read-confirmation.md) was deleted for its tail:
it had no quick reaction to a slow follower, and its probe waited in the node's queues.

**Decision.** The client sends the read to the leader and a `TERM_CHECK` to the fastest voters that complete a majority.
The leader answers at once, and adds its `VoterState`: incarnation, term, descriptor version, number of voters, replica ID.
A node answers a check in the task that reads the socket, from the replica's published `TermState`, with no lock, queue or
allocation. The client accepts the result once half of the voters, rounded down, have reported the leader's first three
values under other replica IDs, in answers to checks that it sent after the read began.

## Why it is safe

Let the read begin at t. The leader L serves in term T with the applied descriptor D at some time after t, and then opens its view.

1. **The view has every write that was visible at t under a term up to T.** L serves only after it has applied an entry of
   its own term, and so all earlier ones. In T, no client and no follower sees an entry before L has applied it.
2. **No leader of a later term existed at t.** Take the lowest such term. Its candidate had applied the predecessor of D,
   D or the successor of D: L changes one descriptor at a time and had applied only D after t, and Raft lets no replica
   campaign with a committed change unapplied. D is not joint, so each of the three needs a majority of D's voters. One of
   them is L or has answered a check. It publishes a term before it sends any message of that term, so it cannot have voted
   before t and reported T after t.

The order of the check and the read does not matter, because both claims concern t. That is why one round trip suffices.

| Case | Why it changes nothing |
|---|---|
| A check sent before the read began | It does not count. A session numbers its rounds, and a call takes the next unsent number when it enters |
| A learner, a removed voter, an unapplied change | A replica answers only as a voter of its applied descriptor, and the versions must be equal |
| A joint configuration | No replica answers, and the leader confirms the read itself |
| A recovered or restored cell | The incarnations must be equal. A discarded majority can confirm its own reads until it is fenced, as it could before |
| Another region at a member's address | A check uses only a stream whose probe has named the region |
| One node under two addresses | Replica IDs are counted |
| A stopped replica, whose successor in the process has voted | Its last state names no leader, and only a replica with a leader answers |
| A restarted replica, or an old copy of its disk | It knows a leader only after that leader's message has passed the restart gate and the comparison of logs. A leader's own round required no more |
| A move | Ownership is in the log, so a handoff is a write. A redirect claims nothing, and needs no confirmation |
| A read that reports time (`GetBucket`, `ResolveLocation`, garbage) | It needs a leader at its evaluation, not at t. Only object reads and listings are checked |
| A node of protocol version 4 | As a leader it ignores the request and confirms the read. As a voter it answers with an error |

## The tail

| Event | Reaction |
|---|---|
| The result has arrived, and the check has taken 1.5 times that voter's usual round trip plus 0.5 ms | The client checks the remaining voters. The read then takes about as long as every read did before |
| They stay silent for the delay of a hedge, or report another state | The read is repeated, and the leader confirms it |
| A voter is silent | It gets no further check until it answers. Without enough voters, reads are sent for the leader to confirm |
| A voter cannot confirm, or is slower than the delay of a hedge | It gets no check for 1 s, and then ranks last. Without that, a sparse client asked a removed voter for every read |

The voter with the lowest measured round trip is asked, which prefers the client's zone without a rule. A read on a follower,
as in the client's zone, keeps the follower's own exchange: that already crosses between zones only once.

| Option | Verdict |
|---|---|
| Check all voters at once | No timer, but as many packets on the nodes as the leader's round, and three writes per read in the client |
| Check the rest as soon as the result arrives first | No timer either, but a client in the leader's zone would do that for every read |
| The 10 ms monitor as the timer | Adds 5 to 15 ms to each read that meets a paused voter. Each session now has a runtime timer instead |
| A check per read | A session has two rounds in flight, and then six per round trip, so its cost does not grow with its rate |
| Checks for busy clients, hot leaders and proxies | Their reads share the leader's rounds, which ride on appends. They send none |

## Results

An idle 32-core VM, 6 nodes of 2 cores, 384 clients with TLS, three alternating runs of 8 s against the parent commit.
Latencies include the generator's send lag, whose median is 0.2 ms.

| 18,000 calls/s, round trip of 3.4 to 3.7 ms | Leader's round | Term check |
|---|---|---|
| GET p50, ms | 12.5, 11.7, 10.6 | 6.2, 5.3, 5.0 |
| GET p99, ms | 23.6, 24.1, 18.6 | 15.5, 15.2, 10.2 |
| PUT p99, ms | 34.6, 34.6, 34.6 | 39.7, 31.3, 20.5 |
| Node CPU per call, µs | 228, 210, 214 | 213, 210, 202 |
| Client CPU per call, µs | 247, 221, 223 | 265, 260, 255 |

| 24,000 calls/s on loopback | Leader's round | Term check |
|---|---|---|
| GET p50, ms | 1.59, 1.09, 1.00 | 1.02, 0.84, 0.85 |
| GET p99, ms | 5.8, 4.1, 3.5 | 6.8, 5.0, 5.0 |
| Send lag p99, ms | 1.6, 1.4, 1.3 | 2.9, 3.6, 3.3 |
| Node CPU per call, µs | 227, 216, 205 | 220, 204, 211 |
| Client CPU per call, µs | 190, 173, 164 | 246, 232, 230 |

The worse tail and most of the client's extra CPU on loopback came with a [wrong timer](connection-health.md#the-clients-timer).
Corrected, at 6,000 calls/s on a busy machine and with the nodes' other changes since 404d087, the GET p99 was 1.7 and 1.9 ms against 2.5.

## One client with a high rate

One client, 10,000 calls/s to one cell on three 1-core nodes, ten cores of a busy machine. A session counted as busy above 64
calls in flight. With a round trip of 2.3 ms it then spread its reads to followers, whose longer latency kept it above 64.
The limit now grows with the lowest latency of a read, by one call per 8 µs.

| | GET p50, ms | GET p99, ms | Node CPU, µs | Client CPU, µs |
|---|---|---|---|---|
| Round trip of 2.3 to 2.5 ms, limit of 64 | 11.7, 8.7 | 27.2, 14.6 | 121, 119 | 73, 79 |
| The same, **limit by the round trip** | 5.4, 5.4 | 15.8, 11.5 | 85, 87 | 68, 70 |
| Loopback, **checks up to 64 in flight** | 1.00, 1.00 | 6.2, 6.6 | 133, 135 | 106, 109 |
| Loopback, checks only up to the round trip's limit, at least 4 | 1.25, 1.20 | 9.2, 7.6 | 135, 140 | 89, 92 |
| Loopback, no checks, on an earlier commit | 1.53, 1.79 | 8.2, 8.7 | 129, 134 | 70, 72 |

On loopback the checks cost such a client half as much CPU again, and were kept for their latency.
Its 5.4 ms are 2.3 round trips. The likely cause, not measured, is that a busy stream holds each frame until the next answer.

## The lease is deleted

Three nodes, 3,000 calls/s, a round trip of 3.3 ms, on ten cores of a busy machine. The lease ran on 404d087.

| | Leader's round | Lease | Term check |
|---|---|---|---|
| GET p50, ms | 8.35 | 4.15, 4.32 | 4.40, 4.32 |
| GET p99, ms | 17.2 | 15.5, 16.5 | 7.4, 16.2 |
| Node CPU per call, µs | 389 | 320, 364 | 359, 355 |

The lease still saved the check's packets, up to a tenth of the CPU, and a round for the reads of hot leaders and busy clients.
That does not pay for two clocks in the safety argument, 600 ms more after a leader's crash, two flags and 14 mutants. A
process still waits 600 ms before its first vote, because the one that it replaces in an upgrade may have promised a lease.
