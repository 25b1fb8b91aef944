# A leader with too little bandwidth kept leading

**Found by** the simulations that were written for the list of known issues.

**Symptom.** A client sent 220 KB/s of PUTs over a connection of 50 KB/s to the leader. Most calls failed for as long as that lasted. With
`tc tbf` at 400 kbit/s and a queue of 2 s before a real leader, 699 calls failed in the first 7.7 s.

| Cause | Fix |
|---|---|
| The leader kept answering on the full connection, so the client never took it for unreachable | After a slow reply the client probes the leader. If a later probe through a follower overtakes that one, it uses the follower for 30 s |
| The followers' small responses got their share of the leader's link, so its round trips were short | A follower that forwards calls pings the leader on that connection. After 0.9 s without the answer it asks for a transfer |
| With a long queue the leader did detect that it was slow. But Raft orders the campaign only after the successor's acknowledgement, and gives up after 0.8 s. Each attempt ended that way | After 0.3 s, a slow leader sends the order behind its entries, without waiting |

The first two follow the rule for [unreachable leaders](../slow-leaders.md#unreachable-leaders): one client's connection causes no election.
A leader that is short of CPU delays both probes alike, so neither overtakes, and it ignores the report while its call delay exceeds
200 ms. The previous release ignores the report too.

| Rejected option | Reason |
|---|---|
| The leader compares the send times in its calls | It cannot tell its own link from that of its busiest client |
| A longer timeout for the transfer | The leader holds its writes meanwhile, for a whole round trip of the congested link |
| The leader steps down | It then chooses no successor, and may win again because its log is the longest |

**Measurements.** Three real nodes in network namespaces had 100 PUTs/s of 2 KB from one or eight clients. `tc tbf` limited the leader to
400 or 1,200 kbit/s in one direction, with a queue of 50 ms or 2 s. Before the fix, 1 of these 16 runs failed calls. After it none did, and the slowest call took 4.8 s.
The known issue also said that too little outbound bandwidth fails calls for 7 to 20 s. That did not show before the fix in 20 such runs at
400 to 3,000 kbit/s, whose slowest call took 4.3 s, nor in 8 simulations.

**Cost.** A change of the route repeats the calls in flight. A client whose own link is the bottleneck can change it twice in 30 s.

**Tests.** `TestClientAvoidsAConnectionToTheLeaderWithLittleBandwidth`, `TestLeaderWithLittleInboundBandwidthLeavesBeforeCallsFail`,
`TestLeaderWithRoundTripsAboveTheTransferTimeoutLeaves` and `TestBacklogReportMovesOnlyALeaderWithShortRoundTrips`.

## A client that is short of CPU changed its route

CI found this on an overloaded machine: `TestFloodingAccountIsRefusedAndItsNeighborIsNot` got an unknown outcome instead of `OVERLOADED`.
With three runs on each pair of cores, all 12 clients changed their route 2 to 4 s into the flood, and most of them several more times. Their replies
waited for the client itself, so a probe on an idle connection overtook them. The repeated calls then timed out in the client's queue.

Calls that were sent while the client's window was full now count as no sign of a backlog. **Cost:** a client with 2,048 calls of one account in flight
does not leave a slow link. `TestClient_RepeatsNoCallWhileItsOwnReadingIsTheBacklog` repeated 1,582 or more of 6,144 calls before.
[A later fix](busy-client-slow-link.md) replaced this rule and removed its cost.

## A client stayed on a follower without bandwidth

An independent tester of the fixes found this regression. A client had left the leader during a backlog of 3 s. Its connection to the follower was then
limited to 50 KB/s, and over 500 of 3,400 PUTs failed: the client kept that route for 30 s and checked only direct routes for a backlog.

It now checks forwarded routes too, and a direct probe that overtakes replaces them. Unlimited changes would make a client whose own link is the bottleneck
repeat its calls every few seconds. So the new direct route is checked again only after a fast reply or 30 s. **Cost:** if the connections to the leader and
to the chosen follower are both slow, the client does not try a second follower for 30 s.

`TestClientLeavesAConnectionToAFollowerWithLittleBandwidth` failed 248 of 3,600 PUTs before.
`TestClientWithLittleBandwidthToAllNodesChangesItsRouteTwice` checks the bound.

## The leadership moved into a congested rack

The same tester found this regression. A rack with one follower and one client had an uplink of 1 MB/s, and the client sent 2 MB/s. The follower's ping waited
on its own uplink, and its report made it the leader, 2 to 5 times in 30 s. Each time, PUTs of a client outside the rack took about 2 s.

One follower cannot tell its link from the leader's, but a change of the leader can. The successor is now another follower. If the backlog continues under that
one, the reporter stops reporting until it has had no backlog for a minute. In a run of 75 s there was one transfer, between the healthy nodes, and the slowest
PUT outside the rack took 21 ms. A run of 30 s had no transfer.

**Cost.** A follower's congested link can still cause one election; [relays](congested-follower-election.md) were tried and undone. If two successive leaders lack bandwidth, or no other follower is healthy and accepts
the leadership, that follower's reports move nothing.

| Rejected option | Reason |
|---|---|
| Require reports of a majority | It causes no election here, but one client uses only one follower. With a limited leader, about 2,840 of its 4,000 PUTs failed in simulation |
| The follower sends a large ping to a third voter | Not tried. It needs a new message, and adds load to the congested link |

**Test.** `TestFollowerWithABacklogToEveryLeaderCausesOneTransferAndDoesNotLead`.
