# A JSON error without a reason or an outcome

**Found by** an independent tester of clients (`json-error-without-detail`).

**Symptom.** With `Connect-Timeout-Ms: 0` or `-5`, a PUT failed without a `cellindex.v1.Error`. The first got the code of an unknown outcome,
although nothing was sent.

**Cause.** Connect fails such a call before the router's handler runs.

**Fix.** The router checks that header and `Connect-Protocol-Version` first. A call that ends before its handler starts gets `DEADLINE_PASSED`.

**Test.** `TestJSONCallWithAnUnusableHeaderHasAnOutcome` failed without the fix.
