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
