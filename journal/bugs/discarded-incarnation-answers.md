# A discarded incarnation answered other cells

**Found by** the developers, in the code, after [one such call](move-from-discarded-source.md) was fixed.

**Symptom.** On real processes, a move's destination was recovered from a replica without the span, while the control cell was down. The plan
said `returned`. The discarded leader then reached only the source's leader, and confirmed its activation. The source deleted its copy, and the
bucket ended empty. In tests, a discarded source also activated a destination, or made it delete its copy.

**Cause.** A fence stopped only the replicas of the node that had it. The source's leader had the fence, but no call compared it with the
incarnation at the other end, which gossip had not reached.

**Fix.** A call from or to an incarnation fails if the node at either end has a higher fence. It is gRPC metadata, so no method can omit it:

- Each call of a node to a cell's leader has the caller's fence of that cell. A node without a replica of at least that incarnation answers
  `NOT_LEADER`. The caller drops an answer if its fence has risen during the call.
- Each call of a move or dispute names its cell's incarnation, as an order names its [control epoch](unfenced-control-cell.md). One check refuses both.

Backup commands now also exchange fences with the reachable nodes first, like recoveries.

| Option | Decision |
|---|---|
| An incarnation field in each response | Rejected: the discarded cell would already have acted, and the next method could forget it |
| The recipient adopts the caller's fence | Rejected: that fence would lack the nonce and the claims of its recovery |

**Limit.** Two nodes that both lack the fence are [one side of a partition](partitioned-majority-serves.md). A node of protocol version 3 ignores the
metadata, so the check of each batch remains. Data calls, imports and exports come from clients, which hold no fences.

**Cost.** One header per call of a move, and one per call to a recovered cell. Data calls are unchanged.

**Tests.** `TestSourceKeepsItsCopyIfADiscardedDestinationHasActivated`, `TestDestinationIsNotActivatedByADiscardedSource`,
`TestDestinationKeepsItsCopyIfADiscardedSourceCancelsTheMove`, `TestDiscardedLeaderAnswersNoNodeThatHasItsFence`,
`TestAnswerIsDroppedIfAFenceArrivesDuringTheCall`.
