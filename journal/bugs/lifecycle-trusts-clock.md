# One wrong clock expired objects early

**Case:** `lifecycle-trusts-clock`.

**Found by** a review of the manual's and the journal's caveats.

**Symptom.** A gateway whose clock was ahead expired objects early. So did a leader whose clock had been behind when it
dated them.

**Cause.** The age was the gateway's clock minus the leader's.

**Fix.** Deletions and aborts take `not_before_ms`, which the commit compares with the clocks of a majority of the
voters. Gossip carries each node's wall clock, and a leader dates a write no earlier than the time that most of its last
seven peers, and at least two, have reached. A starting node gossips before its replicas vote.

**Options.** A reading of the voters before a term's first write would make every failover depend on another call. A
periodic reading per cell costs traffic that grows with the cells. With only one peer of this release, a slow clock
cannot be told from that peer's fast one, and nothing is corrected.

**Cost.** One read of the monotonic clock per write, not timed. After all clocks are set back together, dates follow
only once the peers have gossiped again, so `TestVersionFromAWrongClockIsReplicated` now waits for that.

**Test.** `TestExpiryWaitsForTheClocksOfAMajority`, `TestUploadSurvivesAChangedRuleAndAGatewayClockThatIsAhead`,
`TestLeaderWhoseClockIsBehindDatesWritesCorrectly`.
