# A round trip of 850 ms to the leader's node failed PUTs

An independent tester of histories delayed every link of the leader's node by 425 ms in each direction. In 9 of 14 faults,
PUTs with a timeout of 5 s failed with `OUTCOME_UNKNOWN`. The client of 2a452cb completed them all.

**Cause.** Since [forwarding begins after 600 ms](unreachable-leader-delay.md), such a node seems unreachable for part of
every round trip. The client accepted the answer to a probe through a follower if the node was silent at that moment, although
it had answered since the probe was sent. The next direct answer moved the client back. A trace showed four such changes in
3 s, and each discarded the attempts in flight. The [backlog rule](slow-leader-link.md) had the same mistake: it accepted a
probe through a follower that had started before the direct one.

**Fix.** Within a term, a follower replaces the route only if its probe has overtaken a ping or probe on that route
(`hasOvertakenRoute`). The reason for leaving must hold from the start of the probe until its answer.

**Rejected.** A timeout of 1.2 s would bring back the earlier bug. Staying with the follower would still repeat the calls once,
on a route that is no faster.

**Test.** `TestClient_KeepsALeaderThatAnswersBeforeTheForwardedProbe` has a case for each rule, and both failed before.
On real processes, 0 of 30 faults failed a PUT, and the slowest took 3.1 s.
A leader that is cut off still delays calls by about 640 ms.

**Cost.** If a leader answers during the probe and only then becomes unreachable, the client waits up to 1 s for its next probe.
