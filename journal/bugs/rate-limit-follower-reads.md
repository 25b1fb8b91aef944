# Follower reads exceeded a rate limit

**Cases:** `known-j36-follower-reads`, J36.

**Found by** the developers, who had listed it. Independent testers confirmed it.

**Symptom.** Follower reads exceeded a limit by 6 to 30%.

**Cause.** A refused call lost its count, and reads kept going to followers.

**Fix.** A refused call is charged its count too. A refused bucket's reads go to the leader.

**Cost.** With the fixes for [failovers](rate-limit-after-failover.md) and [neighbors](rate-limit-charges-neighbor.md),
two new fields of a call, and a map update per follower read. Between a client of 2a452cb and a new node, only each
follower's own limit counts its reads.

**Tests.** Those of the next section cover both rules.

## Two faults of that fix

An independent tester of clients found them.

| How it showed | Cause | Fix |
|---|---|---|
| An account with a limit of 100 got 183 to 192 GETs/s over 2,000 buckets. 2a452cb gave it 99 | Follower reads were reported only with their bucket's next call to the leader, and forgotten before it. A refusal stopped the spreading of one bucket | The client counts them per account too, and the account is charged that count even if a bucket's limit refuses the call. A reply says whose limit it was, and an account's refusal sends all its reads to the leader |
| With a limit of 5, follower reads failed 5 to 9 of 180 GETs at 3/s | Several seconds of reads were charged to the tokens of one second | A report carries the age of its oldest read, and first uses the tokens that have overflowed since then |

Two simpler ways to pay for a report were rejected on paper. Any unused token would let follower reads exceed a limit by
10 s of allowance. The report's age times the rate would allow twice the limit until the unused tokens ran out, because
the first token bucket would stay full. Stopping the spreading of a whole account after any refusal would have let one
limited bucket overload the leader with the reads of the others.

Counts are now kept for 3 to 6 s, not 1 to 2, because each of three replicas admits a burst of one second.

**Cost.** Three more fields of a call and one of a reply, a second map update per follower read, and up to 200 records
of overflow per limit and cell. A limited bucket or account is read from the leader for 3 to 6 s after a refusal.

**Tests.** `TestClient_ChargesFollowerReadsOfManyBucketsToTheirAccount`,
`TestClient_SpreadsReadsOfOtherBucketsUnlessTheAccountIsLimited`,
`TestRateLimitOfAnAccountCountsFollowerReadsOfAllBuckets`, `TestAllowance_ChargesFollowerReadsToTheTimeSinceTheFirst`.
