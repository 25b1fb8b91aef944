# A recovery trusted the claims of an earlier incarnation

**Found by** an independent review of this journal, among
[the states that the recovery model excluded](excluded-recovery-states.md). It was not shown on real processes.

**Symptom.** The survivor is of an earlier incarnation. With that state put back, the model failed in 107 of 60,000
harsh seeds, 37 with two owners.

**Cause.** `Recover` trusted claims that a later incarnation had overruled. Plain `cell recover` and `cell restore` can
start from such a state.

**Fix.** A fenced replica contributes only its copies, and is refused like `cell recreate` while another cell is
unreachable.

The copy of a fenced replica can have diverged from another cell's. One of them is archived, so that model checks owners
and plans, but not that every write is served.

**Tests.** `TestEachKeyHasOneOwnerAfterRecoveriesFromFencedReplicas`,
`TestRecoveryFromAFencedReplicaWaitsForACellThatCanOwnItsSpans`.
