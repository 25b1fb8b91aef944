# A partly canceled drain exited 0

**Case:** `partly-canceled-drain`.

**Found by** independent testers of the control plane and of the operator's tools.

**Symptom.** `node drain A B C` exited 0 after another operator had canceled A and B.

**Cause.** The command compared only the state.

**Fix.** It exits 1 once the operation has lost a node.

**Test.** `TestPartlyCanceledDrainFails`.
