# A restore read the log of discarded replicas

**Case:** `restore-from-discarded-side`.

**Found by** an independent tester of recoveries under partitions.

**Symptom.** Two partitioned voters still reached the store after `cell recover`. A later `bucket restore` to a time in
that period exited 0 and emptied the bucket.

**Cause.** The old leader logged its time, so its chain covered the period. The new incarnation uploads nothing while
the old one does, and nothing stored when it began.

**Fix.** The command that starts an incarnation gives it a start time, which its leader writes to `incarnations/` before
it claims the backup. A bucket restore refuses an earlier incarnation from that time on. For `backup verify`, `cell restore` and
`init --from-backup`, a last chain that runs past such a start is a named loss.

**Options.** Letting the new incarnation take the backup at once would let a recovered clone take it from its original.
Refusing every time of an earlier incarnation would end the restores from before a recovery.

**Recoveries without a stored start** were still read as before (`discarded-side-restore`, found by the developers).

| Case | Fix |
|---|---|
| An earlier release ran the recovery. The first upgraded leader then stored its own, later time | Such a time is marked as an upper bound. A restore needs an entry after its time that the new incarnation has inherited, which the history of writers shows |
| The new incarnation has not reached the store, and the bucket has moved | The cell hands no span off before it writes the backup. A fence of the reading node also counts as a later incarnation |

**A regression.** A restored region inherited the start times of its source, although its cells begin at incarnation 1.
If the source had ever been recovered, the new backup passed for that of discarded replicas, and every bucket restore
was refused. `init --from-backup` now deletes these records.

**Cost.** One empty file per recovery, and one listing per restore. The period has no restorable time. After a recovery
by an earlier release, the writes that it lost are not restorable, nor is any earlier time of a recreated cell or of
layout 1. Nothing distinguishes those from the log of a discarded majority.

**Tests.** `TestRestoreDoesNotReadTheLogOfDiscardedReplicas`, `TestRestoreAcrossAnUndatedRecoveryReadsOnlySurvivingEntries`,
`TestRecoveredCellHandsNoSpanOffBeforeTheStoreHasItsStart`, `TestRestoredRegionDoesNotInheritTheRecoveriesOfItsSource`.
