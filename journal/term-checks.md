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
| The result has arrived, and the check has taken 1.5 times that voter's usual round trip | The client checks the remaining voters. The read then takes about as long as every read did before |
| They stay silent for the delay of a hedge, or report another state | The read is repeated, and the leader confirms it |
| A voter is silent | It gets no further check until it answers. Without enough voters, reads are sent for the leader to confirm |
| A voter cannot confirm, or is slower than the delay of a hedge | It gets no check for 1 s |

The voter with the lowest measured round trip is asked, which prefers the client's zone without a rule. A read on a follower,
as in the client's zone, keeps the follower's own exchange: that already crosses between zones only once.

| Option | Verdict |
|---|---|
| Check all voters at once | No timer, but as many packets on the nodes as the leader's round, and three writes per read in the client |
| Check the rest as soon as the result arrives first | No timer either, but a client in the leader's zone would do that for every read |
| The 10 ms monitor as the timer | Adds 5 to 15 ms to each read that meets a paused voter. Each session now has a runtime timer instead |
| A check per read | A session has two rounds in flight, and then six per round trip, so its cost does not grow with its rate |
| Checks for busy clients, hot leaders and proxies | Their reads share the leader's rounds, which ride on appends. They send none |
