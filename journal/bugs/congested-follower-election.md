# A follower's congested link caused an election

**Found by** an independent tester of the fixes; see [slow-leader-link](slow-leader-link.md). The first fix left one election.

**Cause.** A ping behind forwarded calls waits alike whether the follower's link or the leader's is full.

**Status: open**, as the known issue `congested-follower-election`. The fix below [failed calls](relay-through-congested-follower.md) and was undone.

**Attempted fix.** The follower asks for nothing. After a wait of 0.3 s it relays its calls through another follower, and only that one reports a backlog. A
follower's own link delivers the calls to the relay no faster than the leader takes them, so none arises there. This is the majority of reports that
was rejected earlier, because one client uses only one follower. A relay that is silent, or that does not reach the leader, is avoided.

A padded ping to a third voter was not built. It needs a size for each direction, and adds load to the congested link.

**Measurements.** Three real nodes in network namespaces had 100 PUTs/s of 2 KB from a client that reached only one follower. `tc tbf` limited what
that follower sent to 400 or 1,200 kbit/s, with a queue of 50 ms or 2 s. Automation was paused, because the balancer moves a leader off the control leader's node.

| | Before | After |
|---|---|---|
| Runs with an election | 12 of 12 | 0 of 12 |
| Simulated leader with 100 to 800 KB/s for 1.1 MB/s of PUTs: slowest call, none failed | 1.8 to 2.8 s | 2.5 to 3.0 s |

That client's calls fail in both builds, because its only route lacks the bandwidth. Starting the relay at 0.9 s made the second row 3.1 to 3.6 s.

**Cost.** A leader that only such a backlog reveals stays up to 1 s longer. Relayed calls take one more hop, also after a delay that lack of CPU has
caused. A relay of the previous release reports nothing. Congested links of two followers can still cause one election.

**Test.** `TestKnownIssueFollowerWithLittleBandwidthCausesAnElection` is an expected failure.
