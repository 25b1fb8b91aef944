# A failover made a rate limit refuse calls within the limit

**Case:** `failover-trips-rate-limit`.

**Found by** independent testers of histories, limits and clients.

**Symptom.** A failover failed 9 to 73 calls of an account at 66 to 85% of its limit.

**Cause.** The waiting calls arrived together, and exceeded the burst.

**Fix.** They, and retries, use a second token bucket that only the overflow of the first fills.

Retrying `RATE_LIMITED` after a failover would only have moved the refusals to the new calls. Exempting retries would
have let a client bypass its limit.

**Cost.** With [the counts of follower reads](rate-limit-follower-reads.md), two new fields of a call. A client that
sets the flag on every call gets a burst of 11 s, but no higher rate.

**Tests.** `TestAllowance_LendsOnlyWhatWasUnused`, `TestClient_ChargesCallsThatWaitedForALeaderToUnusedAllowance`.

## A fault of that fix

An independent tester of clients found it.

| How it showed | Cause | Fix |
|---|---|---|
| A 2.5 s pause of a majority failed about 45 calls at 67% of the limit | Calls that waited in the leader's connection were not marked as having waited | A call is also marked if its session has had no result for 200 ms |

**Test.** `TestClient_ChargesCallsToASilentLeaderToUnusedAllowance`.
