# Large probes exhausted followers

**Case:** `held-probes`.

**Found by** an independent tester of guards.

**Symptom.** Probes of 4 MiB exhausted followers.

**Cause.** A held probe keeps its decoded message, outside the budget.

**Fix.** A probe above 512 bytes is refused.

**Test.** `TestServer_HoldsProbeUntilItKnowsAnotherLeader`.
