# A router was ready although its nodes belonged to another region

**Case:** `router-ready-after-region-restore`.

An independent tester of operations restored a region under a running router. Every call failed, and `/readyz` answered 200.

**Cause.** `CheckConnectivity` counted pings, which any node answers.

**Fix.** Its pings name the region. A node of another region, or of none, answers with an error, which the result repeats.

**Option.** Following the new region would let a drill at the same addresses take the original's writes.

**Cost.** A node of protocol version 5 still answers every ping.

**Test.** `TestClientHasNoConnectivityOnceItsNodesBelongToAnotherRegion`.
