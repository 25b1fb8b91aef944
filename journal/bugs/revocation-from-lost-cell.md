# A revocation from a lost cell ended a move

**Found by** an independent review of this journal, among
[the states that the recovery model excluded](excluded-recovery-states.md). It was not shown on real processes.

**Symptom.** The message that ends a move outlasts its sender's loss and recovery. With that state put back, the model
failed in 792 of 60,000 harsh seeds.

**Cause.** `Finish` and `Discard` passed the recovery barrier, and `Revoke` did not.

**Fix.** The recipient reads the sender's disputes, and commits behind the barrier. The model has the barrier instead of
the exemption.

**Cost.** A revocation now needs calls in both directions.

**Test.** `TestRevocationFromALostCellDoesNotEndAMove`.
