# A witness that could not have the lost marks counted as evidence

**Found by** an independent tester of backups.

**Symptom.** After a rollback of the store, `cell restore` returned a freed location without a flag. Either new nodes had replaced the
stopped witnesses, or the witnesses could not write `backup-ends`.

**Cause.** The first listing of a rolled-back store counted as a record. A witness dropped an end that it could not store.

**Fix.** A record names the cell's witnesses once the node has seen the cell run: through a report, or a listing that has advanced,
which covers a leader of the previous release. Unless most witnesses have such a record, most of those that the latest one names must
answer. Refusing without that second step would block the restore of an intact backup after nodes have joined. A witness answers with
an end that it cannot store, still reports the failure to the leader, and retries the write.

**Cost.** If the witnesses have lost their disks or were upgraded since the cell stopped, a state that is older than the window needs
`--accept-freed-locations` even if the store is intact. Nothing distinguishes that from a rollback.

**Tests.** `TestCellRestoreDoesNotCountWitnessesThatHaveLostTheirDisks`, formerly an expected failure, and
`TestWitnessAnswersWithAnEndThatItCannotStore` failed without the fix. `TestNewWitnessesNeedTheirPredecessors` covers the remedy.

**Open** (`store-rollback`). If the cell continues the rolled-back store after every record was destroyed, no evidence remains:
`TestKnownIssueRecoveryMissesARollbackThatTheCellHasContinuedWithWipedWitnesses`.
