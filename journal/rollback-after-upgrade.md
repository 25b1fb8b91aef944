# An earlier release ran a replica of a later protocol

**Found by** an independent tester of upgrades.

**Symptom.** A node that was rolled back after its cell had raised its protocol version led that cell, and wrote an
older backup layout. After the next upgrade the cell reported `backup_diverged`, and its backup stopped.

**Cause.** A release checks only the format version of its directory, which did not follow the protocol version.

**Fix.** A node raises its format version to 3 when it sees protocol version 4 in one of its cells. Every earlier
release refuses that. Raising it at the first start would also forbid the safe rollback of a partly upgraded cell. A
check of the protocol version could not reach the programs that are already released.

**Cost.** One raised cell prevents the rollback of the whole node. A node that stops between the raise and its next
inspection of the replica can still be rolled back.

**Test.** `TestPreviousReleaseRefusesANodeWhoseCellHasLeftItsProtocol`.
