# A false record in a dispute's peer gave two owners

**Found by** an independent review of this journal, among
[the states that remained](excluded-recovery-states.md#three-states-that-remained).

**Symptom.** A false record in a dispute's peer gave two owners.

**Cause.** The map followed the record, so the dispute did not read the owner.

**Fix.** The map follows only an owner's claim. A dispute also reads each cell that reports the span.

| Option | Decision |
|---|---|
| A recovery ignores a claim that the named cell's report refutes | Rejected: with the report of a deposed leader, it makes a second owner |

**Cost.** A dispute that ends with a new owner first asks every node for a report, which takes 2 s if one hangs.

**Tests.** `TestFalseRecordOfAPeerMakesNoSecondOwner`, `TestMapDoesNotFollowTheRecordOfAThirdCell`.
