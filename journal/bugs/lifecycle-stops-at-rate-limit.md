# A rate limit ended every lifecycle pass at the same page

**Case:** `lifecycle-stops-at-rate-limit`.

**Found by** an independent tester of the gateway.

**Symptom.** With 50,000 keys and 10 calls/s, a key at the end of the bucket remained after 25 passes.

**Cause.** The pass ended at the first `RATE_LIMITED`, and the next began at the first key.

**Fix.** Each call of a pass, and of `--relabel`, is repeated with a backoff of 20 ms to 1 s. So is a batch of which one
partition was refused.

**Cost.** A limited bucket holds one of the 16 slots for longer, and gives up after 5 minutes without an admitted call.

**Test.** The property test of the lifecycle injects refusals.
