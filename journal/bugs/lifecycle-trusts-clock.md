# One wrong clock expired objects early

**Case:** `lifecycle-trusts-clock`.

**Found by** a review of the manual's and the journal's caveats.

**Symptom.** A gateway whose clock was ahead expired objects early. So did a leader whose clock had been behind when it
dated them.

**Cause.** The age was the gateway's clock minus the leader's.

**Fix.** Deletions and aborts take `not_before_ms`, which the commit compares with the clocks of a majority of the
voters. Gossip carries each node's wall clock, and a leader dates a write no earlier than the time that most other
failure domains have reached. It keeps one sample for each of the last seven that gossiped, also during their outage. A
starting node gossips before its replicas vote.

**Options.** A reading of the voters before a term's first write would make every failover depend on another call. A
periodic reading per cell costs traffic that grows with the cells. If a node has heard only one other domain since its
start, its slow clock cannot be told from that domain's fast one. It takes the later time, with which an object can
expire late, but not early.

**First attempt.** It counted the last seven nodes, whatever their racks. An independent tester of the fix slowed one
rack of three by 30 days, and a 7-day rule deleted 20 to 60% of new objects.
`TestOneWrongDomainNeverChangesTheReachedTime` covers that.

**Second attempt.** It kept the latest node of each domain. After a restart with one rack down, the same tester's one
fast node dated most writes of other cells a year ahead. A domain now has the median of its last three nodes
(`TestOneNodeDoesNotSpeakForItsDomain`).

**Cost.** One read of the monotonic clock per write, not timed. After all clocks are set back together, dates follow
only once the peers have gossiped again, so `TestVersionFromAWrongClockIsReplicated` now waits for that.

**Test.** `TestExpiryWaitsForTheClocksOfAMajority`, `TestUploadSurvivesAChangedRuleAndAGatewayClockThatIsAhead`,
`TestLeaderWhoseClockIsBehindDatesWritesCorrectly`.
