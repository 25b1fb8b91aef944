# `cell remove` or a drain failed a running export

**Found by** a developer who was fixing other export bugs (6716ccb). The manual promises that a move does not interrupt an export,
but the export failed with "the replica has stopped" once the node deleted the replica that held its snapshot.

**Cause.** An export ended with its replica, so that it could never keep a store open.

**Fix.** A replica that its cell has removed stops voting and answering at once, but its store stays open until its
exports end. Anything that needs the files ends them as before: the node's shutdown,
a recovery, a suspicion, or a restart of the replica after a failure or a snapshot. The node omits such a replica
from its report, so no operation waits for an export, and the status shows no failed replica.

**Rejected.** Starting the export again in the command cannot help a pipe, which has already received lines of the first
snapshot. Making the drain wait would let any account delay an operator.

**Cost.** A removed replica's disk space stays in use for the rest of the export. A caller that reads nothing loses it
after 10 minutes.

**Tests.** `TestCellRemovalDoesNotInterruptAnExport` and `TestDrainDoesNotInterruptAnExport` both fail if
`retire` ends the exports.

The first fix also ended the exports when the cell returned to that node, which an independent tester showed with a second drain. The new
replica now waits only until its predecessor has stopped everything else, and runs beside the open store.
`TestReturnOfItsCellDoesNotInterruptAnExport` failed before.
