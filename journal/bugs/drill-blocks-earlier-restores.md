# A recovery in a copy dated a later recovery of its original

**Case:** `drill-blocks-earlier-restores`.

**Found by** an independent tester of backups.

**Symptom.** An isolated copy of a region ran `cell recover`, and `status` of the original showed nothing. The original
later recovered that cell too. `bucket restore` then refused every time between the two recoveries, and `backup enable
URL --confirm` no longer repaired that.

**Cause.** Both stored a start of incarnation 2, and a restore used the earlier one. The repair deletes only the starts
of incarnations after the newest snapshot, and no periodic check read them.

**Fix.** A region begins each incarnation once, so a start that the cell's committed state dates differently is from a
copy. The cell's own restores ignore it, and its leader's check deletes it for the other cells. The check reports the
start of a later incarnation as `backup_failing`, with the repair.

**Rejected.** Storing the start only after the new incarnation has claimed the backup. To the store, a running original
looks like discarded replicas behind a partition, and the start exists to exclude their later states.

**Limit.** A copy's start remains if the operator ignores the problem, and the original's recovery then skips that
incarnation number, as after a failed attempt. It looks like the start of a real incarnation that was lost in turn, so
the times between the two starts are refused. The store holds the same files in both cases, so no check can tell them
apart. That was wrong: [the fences can](skipped-incarnation.md).

Another tester of backups reached the same limit with `cell restore` before the repair (`drill-before-cell-restore`).
A restore skips to a much higher incarnation, so the copy's start is neither contradicted nor after the newest snapshot.
`backup enable URL --confirm` and `backup verify` then succeed, and the times stay refused. The manual gives the order,
and `TestKnownIssueRepairAfterACellRestoreKeepsTheStartOfACopy` shows the result.

**Cost.** One more listing per check.

**Tests.** `TestRecoveryInACopyIsReportedUntilItIsRepaired`, `TestRecoveryInACopyDoesNotDateALaterRecoveryOfItsOriginal`.
