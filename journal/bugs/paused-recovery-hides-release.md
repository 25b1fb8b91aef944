# A recovery with paused garbage hid an earlier release from a restore

**Found by** an independent tester of the fixes to backups. It was a regression of [an earlier fix](recovered-source-blocks-promotion.md).

**Symptom.** A paused cell was recovered, and the store then lost its later files. `init --from-backup --accept-loss` restored a state from
before the released time without `--accept-freed-locations`, and a key referenced a freed location.

**Cause.** The check, which `cell restore` shares, read only the released cell time of the last incarnation. That is 0 in an inherited mark.

**Fix.** It also applies the rule of `cell recover` to every mark: cell time within the restored incarnation, and wall time after it.
Inheriting a cell time was rejected: those of two incarnations are not comparable, so every loss in the new one could need the flag.

**Cost.** None. **Test.** `TestRestoreBeforeTheReleasedTimeIsRefusedAfterARecoveryWithPausedGarbage`.
