# A new node at a destroyed node's address blocked `cell recover`

**Case:** `reused-address-blocks-recover`.

**Found by** an independent tester of node identity, on real processes.

**Symptom.** With TLS, a new node at a destroyed node's address blocked the command.

**Cause.** Every node refuses its report to an operator, and that refusal counted as the missing node's answer.

**Fix.** The command line then asks for the status, which names the node that answers.

Letting operators read node reports was rejected, because it widens their role. A process that does not name itself,
such as a node without a routing map, still counts as the missing node; stopping it is the remedy.

**Test.** `TestCheckStoppedTellsANodeFromAnotherAtItsAddress`.
