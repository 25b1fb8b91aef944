# Drains whose result did not hold

Independent testers of the control plane and of the operator's tools found five faults in the records of drains and removals.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Canceling a second drain let the balancer fill nodes whose first drain had succeeded. Stopping them stopped 2 of 12 cells | Only running operations kept a node excluded | The state lists the drained nodes. Only `node drain --cancel` and a removal take one off | `TestCancelingALaterOperationKeepsANodeDrained` |
| A drain never ended after one of its nodes was removed and joined again | The removal readmitted the node, so the drain moved replicas to it | Every readmission follows one rule: a node is excluded while it is drained or a running operation empties it | `TestDrainEndsAfterItsRemovedNodeJoinsAgain` |
| `node drain A B C` exited 0 after another operator had canceled A and B | The command compared only the state | It exits 1 once the operation has lost a node | `TestPartlyCanceledDrainFails` |
| `control recover` returned a released node to its removal, which then never ended | A stale permit added its nodes to a known operation | Permits complete only unknown operations, because an operation never gains nodes | `TestStalePermitDoesNotReturnAReleasedNodeToItsRemoval` |
| With a control-only node down, a drain of 4 of 9 data nodes needed no confirmation | A silent node counted as a data node | It keeps its recorded role | `TestStoppedControlOnlyNodeDoesNotRaiseTheDrainLimit` |

**Options.** Finished operations cannot serve as the record of a drain: only 32 are kept, and `control recover` keeps none.
Taking a removed node out of its drains would end them too, but the drain would succeed while a node that it named has
replicas again.

**Cost.** One new field of the control state. A node that joins again during its drain stays empty until
`node drain --cancel`.
