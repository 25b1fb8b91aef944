# A dispute missed the copy in a stopped cell's replica

**Found by** an independent review of this journal, among
[the states that remained](excluded-recovery-states.md#three-states-that-remained).

**Symptom.** A span was served empty, and a stopped third cell's replica had a copy.

**Cause.** A dispute remembered only the newest copy that its recovery saw.

**Fix.** Before it serves, a dispute inspects the reachable replicas of every stopped cell, and awaits one that has a
newer copy.

| Option | Decision |
|---|---|
| Await every cell, or every former owner, before serving with a loss | Rejected: an outage of a cell without a copy would block the span |

**Cost.** A dispute that ends with a new owner first inspects stopped cells.

**Test.** `TestDisputeAwaitsAStoppedCellWhoseReplicaHasANewerCopy`.
