# No check covered the log before a recovery or a gap

**Case:** `missing-segment-before-restore`.

**Found by** an independent tester of backups.

**Symptom.** After `cell restore`, a deleted segment of the earlier incarnation made times unrestorable, while
`backup verify` passed and `status` had no problem.

**Cause.** Such an interval does not reach the next snapshot, so the check accepted any end.

**Fix.** It is damaged if the mark of its incarnation is after its end, if its next segment is damaged, or if the next
listed segment names a predecessor. The first segment after a true gap names none.

**Cost.** A few listings per such interval. A loss that an operator accepted stays `backup_damaged` until it leaves the
window. The loss of the very last segments before a gap still looks like a longer gap.

**Test.** `TestMissingSegmentBeforeARecoveryOrAGapIsDamage`.
