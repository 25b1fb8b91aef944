# A rollback of the store was missed without a record of the control cell

**Found by** the developers, who had [listed it as a limit](recover-trusts-rolled-back-marks.md) (`store-rollback`).

**Symptom.** The control cell was down while a cell delivered garbage, or was recovered afterwards, or did not answer `cell recover`.
After a rollback of the store, `cell recover` and `cell restore` referenced a freed location without a flag.

**Cause.** Only the control cell recorded the end of a backup, and its silence counted as "no rollback".

## Fix

Three witnesses outside the cell keep the position of its last mark in the file `backup-ends`. They are in different racks, and outside
the control cell where possible. The leader sends it each minute, and to a sample of up to 32 nodes unless most witnesses store it. Both
commands ask every node, and compare the store with the latest record, including the control cell's, in one function.

A state that is older than the window also needs the flag unless most witnesses answer with a record. The refusal names them, and
starting them ends it. A younger state needs no witness, and `cell recover` never needs the control cell's leader.

| Option | Result |
|---|---|
| Accept the control cell's answer in place of the witnesses' | Built first. Its record is stale after an outage or a catch-up, so silent witnesses would count as "no rollback" |
| Compare with the backups of other cells | Not built. A running cell replaces its mark within a second, so that evidence disappears |
| Read a surviving replica in `control recover` | Not built. It covers neither an outage nor the loss of all replicas |

**Cost.** Per cell and minute, three calls, three listings, and up to six small synced writes. A state that is older than the window needs
the flag while most witnesses are down, even if the store is intact. In a region of one cell, those are the control nodes. Either command
waits up to 2 s for a node that does not answer. With a window below 16 minutes, the control cell records more often than before.

**Tests.** These failed without the fix: `TestRecoveryDetectsARollbackAfterAnOutageOfTheControlCell`,
`TestRecoveryDetectsARollbackWithoutTheControlCell`, `TestCellRestoreDetectsARollbackAfterAnOutageOfTheControlCell`,
`TestCellRestoreDetectsARollbackAfterAPowerLossAndAControlRecovery` and `TestOtherNodesRecordTheEndOfABackupWhileItsWitnessesAreDown`.
`TestOldSurvivorOfAnIntactBackupNeedsMostWitnessesAndNoControlCell` and `TestCellRestoreOfAnOldIntactBackupNeedsMostWitnesses` run the remedy.

## Open: no node that answers has a record

Take a run in which the cell is destroyed at time T, and one in which it delivers garbage first and the store returns to T. In each case
below, the store and every answer are equal in both, and the command must succeed in the first.

| Case | Failed attempt | Expected failure |
|---|---|---|
| The cell has reached no other node since T | Withhold garbage until most witnesses have stored the mark. The simulated cell then delivered none while its witnesses were down, which in a region of one cell is any outage of the control cell. A cell must not depend on others | `TestKnownIssueRecoveryMissesARollbackThatNoOtherNodeHasWitnessed`, and its twin for `cell restore` |
| It has reached only a minority of its witnesses, and every node with the record is silent now | Require all witnesses. That refused this rollback, and both legal commands while one witness was down, as after the loss of a rack | `TestKnownIssueCellRestoreMissesARollbackThatOnlyOneSilentWitnessHasRecorded` |
| Every node with the record has lost its disk, and the cell [has run since](new-witness-counted-as-evidence.md) | None is possible: the evidence is destroyed | `TestKnownIssueRecoveryMissesARollbackThatTheCellHasContinuedWithWipedWitnesses` |
