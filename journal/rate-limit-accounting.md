# Rate limits refused calls within the limit

Independent testers of histories, limits and clients found four cases, and confirmed a known one.

| How it showed | Cause | Fix |
|---|---|---|
| A failover failed 9 to 73 calls of an account at 66 to 85% of its limit | The waiting calls arrived together, and exceeded the burst | They, and retries, use a second token bucket that only the overflow of the first fills |
| With a limit of 1, every `object put` and `bucket list` failed | Each attempt and each span was charged | The attempt that only learns the span time is free. Further spans use the second bucket |
| An account at a tenth of its limit was refused beside a busy neighbor | One count of follower reads per cell was charged to the next reader | The client also counts them per bucket, and only that count is charged |
| Follower reads exceeded a limit by 6 to 30% | A refused call lost its count, and reads kept going to followers | A refused call is charged its count too. A refused bucket's reads go to the leader |
| A moved bucket's limit failed its account's `ListBuckets` | Refusals were cached by routing key, at which that bucket's span starts | They are cached by account and bucket |

Retrying `RATE_LIMITED` after a failover would only have moved the refusals to the new calls. Exempting retries would
have let a client bypass its limit.

**Cost.** Two new fields of a call, and a map update per follower read. A client that sets the flag on every call gets
a burst of 11 s, but no higher rate. Between a client of 2a452cb and a new node, only each follower's own limit counts
its reads.

**Tests.** `TestAllowance_LendsOnlyWhatWasUnused`, `TestClient_ChargesCallsThatWaitedForALeaderToUnusedAllowance`,
`TestRateLimitCountsARequestOnce`, `TestClient_ChargesFollowerReadsToTheirOwnBucket`,
`TestCachedRefusalOfABucketSparesTheListingOfItsSpan`.

## Three faults of that fix

An independent tester of clients found them.

| How it showed | Cause | Fix |
|---|---|---|
| An account with a limit of 100 got 183 to 192 GETs/s over 2,000 buckets. 2a452cb gave it 99 | Follower reads were reported only with their bucket's next call to the leader, and forgotten before it. A refusal stopped the spreading of one bucket | The client counts them per account too, and the account is charged that count even if a bucket's limit refuses the call. A reply says whose limit it was, and an account's refusal sends all its reads to the leader |
| With a limit of 5, follower reads failed 5 to 9 of 180 GETs at 3/s | Several seconds of reads were charged to the tokens of one second | A report carries the age of its oldest read, and first uses the tokens that have overflowed since then |
| A 2.5 s pause of a majority failed about 45 calls at 67% of the limit | Calls that waited in the leader's connection were not marked as having waited | A call is also marked if its session has had no result for 200 ms |

Two simpler ways to pay for a report were rejected on paper. Any unused token would let follower reads exceed a limit by
10 s of allowance. The report's age times the rate would allow twice the limit until the unused tokens ran out, because
the first token bucket would stay full. Stopping the spreading of a whole account after any refusal would have let one
limited bucket overload the leader with the reads of the others.

Counts are now kept for 3 to 6 s, not 1 to 2, because each of three replicas admits a burst of one second.

**Cost.** Three more fields of a call and one of a reply, a second map update per follower read, and up to 200 records
of overflow per limit and cell. A limited bucket or account is read from the leader for 3 to 6 s after a refusal.

**Tests.** `TestClient_ChargesFollowerReadsOfManyBucketsToTheirAccount`,
`TestClient_SpreadsReadsOfOtherBucketsUnlessTheAccountIsLimited`,
`TestRateLimitOfAnAccountCountsFollowerReadsOfAllBuckets`, `TestAllowance_ChargesFollowerReadsToTheTimeSinceTheFirst`,
`TestClient_ChargesCallsToASilentLeaderToUnusedAllowance`.
