# `control recover` returned a released node to its removal

**Case:** `released-node-removed`.

**Found by** independent testers of the control plane and of the operator's tools.

**Symptom.** `control recover` returned a released node to its removal, which then never ended.

**Cause.** A stale permit added its nodes to a known operation.

**Fix.** Permits complete only unknown operations, because an operation never gains nodes.

**Test.** `TestStalePermitDoesNotReturnAReleasedNodeToItsRemoval`.
