# A span needed `cell repair-spans` after a forgotten activation

**Case:** J19.

**Found by** an independent review of this journal, among
[the states that remained](excluded-recovery-states.md#three-states-that-remained).

**Symptom.** A span needed `cell repair-spans`.

**Cause.** A third cell kept an activation that both cells of the move had forgotten.

**Fix.** The control cell raises the epoch of a serving owner. Without an owner it assigns the newest disputed copy,
once every cell serves.

| Option | Decision |
|---|---|
| Raise the source's epoch above a forgotten move | Not built: it covers no forgotten offer, and no `kept` move could continue |
| A dispute takes back a span that its peer does not confirm | Not built: two disputes with equal copies could both win. The control cell's repairs are serial |
| The control cell also assigns a span that has no copy | Rejected: the span would end empty against every plan |

**Cost.** In a region with a fence, each control round compares all reported spans.

**Tests.** `TestFalseClaimsOfAServedSpanNeedNoOperator`, `TestNewestCopyIsServedIfItsDisputeAwaitsAForgottenActivation`,
`TestAutomationRepairsARouteToACellThatForgotItsActivation`.

**The repair needs the control cell,** which breaks no promise: the previous release documented the same state as an exception that needs `cell repair-spans`, and so
the control cell. With automatic repairs disabled, 1 of 300,000 seeds of the harsh model (59,483) kept a dispute, and its cause was a forgotten activation.

## The automatic repair selected a stale owner

An independent tester of that fix found this regression on real processes (`repair-selects-stale-owner`). The previous release had left a
second owner with a stale copy. While the current owner restarted, the repair saw one owner and raised its epoch, and the map followed.
New clients then got `not_found` for 40 of 41 objects. The cause was that a silent cell counted as no owner.

Every automatic repair now reads every data cell linearizably, as `cell repair-spans` does, and skips a span with two owners.

| Option | Decision |
|---|---|
| Await only the cell in the map | Rejected: the map can lag behind the current owner |
| Await a report of every cell | Rejected: the report of a deposed leader can omit a span |

**Cost:** a false claim remains while any data cell is down.
**Test:** `TestAutomaticRepairKeepsAnOwnerOnlyIfEveryCellConfirmsThatItIsNoSecondOwner`.
