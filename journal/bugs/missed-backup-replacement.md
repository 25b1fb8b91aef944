# A cell freed the locations of a backup that had replaced its own

**Found by** the developers, as a limit of [an earlier fix](unknown-backup.md), and reproduced in the simulator.

**Symptom.** Two voters behind a partition got a new backup URL, wrote that backup and were destroyed. The other side recovered the cell.
`status` asked for a `backup enable`, but until then the cell delivered locations that the unretired new backup referenced.

**Cause.** The command had marked the surviving side's store, and only the control cell's report read that record.

**Fix.** The two orders of the command and the delivery need one rule each.

| Order | Rule |
|---|---|
| The command is first | A mark releases only garbage from before a search of the store that found no such record. The leader searches once per term and window, and releases nothing after a search that finds one or fails |
| The delivery is first, so discarded replicas run the command | It refuses to retire a backup that records a later incarnation of one of its cells |

Retiring the other backup automatically was rejected: if both sides survive, the later URL prevails, and the region would be left without a
usable backup.

**Cost.** Four listings per cell, term and window, and per 4 s while the record stands. A failed change of the URL now withholds garbage until
it is repeated. A command that retires a backup which the cells do not write needs one listing per cell.

**Tests.** `TestCellWithholdsGarbageWhileACommandThatItHasMissedHasReplacedItsBackup`,
`TestDiscardedReplicasDoNotReplaceABackupThatTheirSuccessorWrites`.
