# Canceling a later drain undid a drain that had succeeded

**Case:** `drained-node-readmitted`.

**Found by** independent testers of the control plane and of the operator's tools.

**Symptom.** Canceling a second drain let the balancer fill nodes whose first drain had succeeded. Stopping them stopped
2 of 12 cells.

**Cause.** Only running operations kept a node excluded.

**Fix.** The state lists the drained nodes. Only `node drain --cancel` and a removal take one off.

**Options.** Finished operations cannot serve as the record of a drain: only 32 are kept, and `control recover` keeps
none.

**Cost.** One new field of the control state.

**Test.** `TestCancelingALaterOperationKeepsANodeDrained`.
