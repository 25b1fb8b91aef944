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
