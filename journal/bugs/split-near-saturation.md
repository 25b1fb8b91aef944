# An automatic split fails calls that its cell carries

**Case:** `split-near-saturation`.

**Found by** the developers, with `near-capacity`; see [split-relief](../split-relief.md) and [split-backlog](../split-backlog.md).

**Symptom.** At 80% of the saturation rate, the split fails 290,931 calls, and the same load without it none.

**Cause.** The budget took refusals, or a delay of 4 s, for an overload, and then gave the split 80% of the node. That kept the refusals going until the split had ended.

**Fix.** Only calls that keep failing while the split yields show an overload.

**Tests.** `TestReliefWork_FailsNoCallWhileTheBacklogOfAStallDrains` and the others of `overload_test.go`.
