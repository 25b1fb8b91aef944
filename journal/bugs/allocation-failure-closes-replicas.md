# A lack of memory closed intact replicas

**Found by** an independent tester of [the fix for crash loops](storage-crash-loop.md) (`allocation-failure-closes-replicas`), as its regression.

**Symptom.** Two nodes ran out of memory under `RLIMIT_DATA` for a minute. Afterwards both refused their intact stores, and the cell stayed
down until they were restarted by hand.

**Cause.** Most allocations are Pebble's, so the crashes were attributed to a store. After two crashes a store stayed closed for the life of the process.

**Fix.** A failed allocation names no store. No attribution is final either: a closed store gets another attempt after a minute, and each further crash
doubles that, up to 16 minutes. That also covers any other wrong attribution.

**Cost.** A malformed store whose cell cannot rebuild it ends its node again at those intervals. One that causes an impossible allocation is not identified.

**Tests.** `TestFailedAllocationIsAttributedToNoStore` and `TestStoreThatEndedSeveralProcessesGetsAnotherAttempt` failed without the fix.
