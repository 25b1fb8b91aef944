# One account's rate limit failed another's calls

**Case:** `foreign-rate-limit`.

**Found by** an independent tester of guards.

**Symptom.** One account's limit failed another's calls through a router.

**Cause.** The client cached refusals by routing key, which a span-scoped request chooses.

**Fix.** The cache key includes the account.

**Test.** `TestCachedRefusalAppliesOnlyToItsAccount`.
