# A rate limit charged one request several times

**Case:** `minimum-rate-limit`.

**Found by** independent testers of histories, limits and clients.

**Symptom.** With a limit of 1, every `object put` and `bucket list` failed.

**Cause.** Each attempt and each span was charged.

**Fix.** The attempt that only learns the span time is free. Further spans use the
[second bucket](rate-limit-after-failover.md).

**Test.** `TestRateLimitCountsARequestOnce`.
