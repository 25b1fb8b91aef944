# A drain never ended after its removed node joined again

**Case:** `drain-never-ends`.

**Found by** independent testers of the control plane and of the operator's tools.

**Symptom.** A drain never ended after one of its nodes was removed and joined again.

**Cause.** The removal readmitted the node, so the drain moved replicas to it.

**Fix.** Every readmission follows one rule: a node is excluded while it is drained or a running operation empties it.

**Options.** Taking a removed node out of its drains would end them too, but the drain would succeed while a node that
it named has replicas again.

**Cost.** A node that joins again during its drain stays empty until `node drain --cancel`.

**Test.** `TestDrainEndsAfterItsRemovedNodeJoinsAgain`.
