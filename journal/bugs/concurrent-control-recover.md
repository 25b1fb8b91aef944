# Two control cells got the same epoch

**Case:** `concurrent-control-recover`.

**Found by** independent testers of the control plane and of the operator's tools, on real processes.

**Symptom.** Two simultaneous `control recover` commands both created epoch 2.

**Cause.** Each derived the epoch locally.

**Fix.** The epoch is the control cell's [fence](unfenced-incarnations.md), which a node stores for one command only.

**Cost:** two simultaneous commands can both fail. One that fails after storing its fence has ended the old control
cell, and must be repeated.

**Test.** `TestConcurrentControlRecoveriesDoNotShareAnEpoch`.
