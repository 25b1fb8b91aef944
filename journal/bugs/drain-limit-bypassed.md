# A stopped control-only node raised the limit of a drain

**Case:** `drain-limit-bypassed`.

**Found by** independent testers of the control plane and of the operator's tools.

**Symptom.** With a control-only node down, a drain of 4 of 9 data nodes needed no confirmation.

**Cause.** A silent node counted as a data node.

**Fix.** It keeps its recorded role.

**Test.** `TestStoppedControlOnlyNodeDoesNotRaiseTheDrainLimit`.
