# Discarded replicas enabled a backup after their successor had disabled it

- **Found by** an independent tester of backups.
- **Symptom.** After a recovery and `backup disable` on the recovered side, the discarded side could enable the same or
  a new URL. A restore from it referenced a freed location without a flag.
- **Cause.** The current store was not checked for a later incarnation, because divergence was expected to show one.
  A successor that has uploaded no segment causes no divergence.
- **Fix.** `updateStores` checks the last backup for a later incarnation before it writes to any store.
- **Rejected.** A check in `recordRetirement` alone: enabling the same URL retires nothing.
- **Cost.** One listing per cell in `backup enable`, and one more store timeout if the last store does not answer.
- **Test.** `TestDiscardedReplicasDoNotEnableABackupAfterTheirSuccessorHasDisabledIt`.

## The check blocked the repair after a drill

An independent tester of this fix found a regression (`drill-recovery-blocks-enable`). After `cell recover` in an isolated copy, the original refused the
`backup enable URL --confirm` that deletes the copy's record. The check now exempts the current URL while its backup is active, and its refusal names the
remedy for a copy. `TestEnableRepairsABackupAfterARecoveryInACopyOfTheRegion` failed without that.

## `--abandon-store` skipped the check

With that flag, the discarded side still started a backup that restored freed locations (`abandon-store-skips-successor-check`, later
`discarded-side-backup`). The store cannot tell that side from a copy that wants its own backup, so the command cannot refuse. But that side reaches fewer
than half of the nodes, so its backup is now [provisional](provisional-backup.md).
