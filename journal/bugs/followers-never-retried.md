# After a peak, a client left its followers idle

**Found by** an independent tester of [the choice of a replica](../replica-choice.md), of which it was a regression. A peak of 8 to 12 s overloaded all three disks. In
some runs the followers then got no read again, and half of the GETs failed at a load that had been served.

**Cause.** An expired latency counted as the client's mean, which was that of the slow leader. So no follower looked faster, and no read was slow enough for a hedge.

**Fix.** An expired latency counts as 40 ms at most, for one read. After a peak of 12 s, two runs then failed no GET, as did the client of 05b57e44.
After one of 8 s, 6,244 GETs failed within 10 s and none later, where the tester had counted 5,846 for the earlier client.

**Cost.** A leader that takes over 95 ms gives each follower one read per lifetime of its latency.

**Test.** `TestClient_ReturnsToItsFollowersWhileOnlyTheLeaderStaysSlow` failed before.
