# A destination freed what only its source's backup referenced

**Case:** `region-restore-freed-after-handoff`.

**Found by** an independent tester of backups.

**Symptom.** A bucket moved from a cell with a long-stalled backup to one whose uploads then stopped. The destination
delivered its garbage, and `init --from-backup` brought the freed locations back without the flag.

**Cause.** The destination released garbage by the progress of its own backup, which did not have the span.

**Fix.** A cell withholds garbage while its backup lacks a change of its ownership. The same mistake was in the region
restore, which suspected an old copy only if another cell had no snapshot. Any loss of another cell now counts, since it
can include the activation. Requiring the flag for every old end would also have refused a cell that was merely down.

**Wrong guess.** A first test with refused uploads passed without the fix: a leader whose attempt has failed already
withholds everything. The bug needs an upload that is still pending.

**Cost.** After each step of a move, a cell's garbage pauses for one upload.

**Tests.** `TestDestinationWithholdsGarbageUntilItsBackupHasTheSpan`,
`TestOldCopyIsRefusedIfAnotherCellCanHaveLostItsActivation`.
