# An earlier release ran a replica of a later protocol

**Case:** `rollback-after-upgrade`.

**Found by** an independent tester of upgrades.

**Symptom.** A node that was rolled back after its cell had raised its protocol version led that cell, and wrote an
older backup layout. After the next upgrade the cell reported `backup_diverged`, and its backup stopped.

**Cause.** A release checks only the format version of its directory, which did not follow the protocol version.

**Fix.** A node raises its format version to 3 when it sees protocol version 4 in one of its cells. Every earlier
release refuses that. Raising it at the first start would also forbid the safe rollback of a partly upgraded cell. A
check of the protocol version could not reach the programs that are already released.

**Cost.** One raised cell prevents the rollback of the whole node.

**Test.** `TestPreviousReleaseRefusesANodeWhoseCellHasLeftItsProtocol`.

## The half second after the raise

A tester of that fix found that a node which stopped before its next inspection of the replica could still be rolled back.

**Fix.** The format now precedes the protocol. The leader proposes the new version only after every member's node has stored format version 3, and a
node stores it before it creates a replica of such a cell. Raising it before the entry is logged was rejected: a member that stops just before
the entry arrives could be rolled back, and would then receive it.

**Cost.** A cell keeps its version while a member is down or cannot write its identity, even if that member had been upgraded.

**Tests.** `TestDataFormatIsRaisedBeforeTheProtocol`, `TestCellKeepsItsProtocolWhileAMemberCanBeRolledBack` and
`TestDataFormatIsRaisedBeforeAReplicaOfTheCurrentProtocolExists`.
