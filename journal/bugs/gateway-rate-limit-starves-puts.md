# Above a rate limit, the gateway completed almost no PUT

**Found by** an independent tester of clients.

**How it showed.** 64 connections repeated a PUT under a limit of 100 calls/s, which pays for 33 PUTs/s. 2.1 succeeded.

**Cause.** A PUT makes three calls, and failed if any was refused. The first calls of new requests used up the allowance.
A GET of a `null` version or of a multipart object, a copy and a conditional DELETE also make several calls.

**Fix.** Only a request's first call to a bucket fails at once. `callIndex` retries the later ones for up to 5 s. Waiting
requests accumulate until their retries get their share of the allowance. The same load now completes 29.1 PUTs/s.

**Cost.** An admitted request holds its connection while it waits. A retry is safe, because the client reports
`OUTCOME_UNKNOWN` instead of `RATE_LIMITED` if an earlier attempt may commit.

**Test.** `TestRateLimitRefusesARequestOnlyAtItsFirstCall`.

**Options.** Merging the two `GetBucket` calls of a PUT needs a new client method, and leaves the problem with two calls.
