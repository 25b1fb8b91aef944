# A backup that only a destroyed side of a partition knew

**Found by** the developers, by reading [the merge of settings](retention-merge.md), and reproduced in the simulator.

**Symptom.** Two voters behind a partition got a new backup URL, wrote that backup, and were destroyed. The other side recovered the cell, got
a third URL, and freed a location. `init --from-backup` accepted the second backup, which referenced it.

**Cause.** Only a merge of both sides' settings retired the other backup, and they never met.

**Fix.** Both commands mark the backup that they replace, and each retirement names the new URL. A command that retires a backup now also
retires those that its retirements since the last activation name, and so on from there. Each command writes before it reads, so at least
one finds the other. A promotion does the same with its source. If the destroyed side ran the later command, that has marked the surviving
side's backup, `status` reports it within seconds, and the `backup enable` that it asks for retires the other.

**Cost.** Four more listings per retirement. The backup of the earlier command needs `--accept-freed-locations` from the later command on, not
from the end of the partition. If a failed command has named a store that is gone, the next change of the URL needs `--abandon-store`.

## What no fix can cover

A restore reads only the store that it is given. Take a run in which the whole region is destroyed when the last cell stops writing that
store. Its restore must succeed, and the store is the same as in the runs below unless the side that frees locations marks it.

The writing side can only doubt its own backup, which is then [provisional](provisional-backup.md). That covers a side with fewer than half of the nodes,
a failed or abandoned retirement, and a `backup disable` that the other side ran first. These cases remain:

| Case (`unknown-backup`) | Why neither side can mark it |
|---|---|
| The destroyed side had at least half of the nodes, and the others have no backup | No message and no store has carried the URL to them. The destroyed side saw only a silent minority, and a provisional backup for that [failed as an attempt](provisional-backup.md) |
| The same, and the others abandon their store | The only record of the URL is in the store that they cannot read. The destroyed side wrote it without an error |
| A side removes the running nodes of the other | A node behind a partition and a destroyed one look the same, and the removal of a destroyed one must confirm the backup |
| The previous release runs a command | That program reads no retirement and writes no provisional record, and its leaders take the later settings whole and then release garbage |

Another case, in which the destroyed side ran the later command, [is fixed](missed-backup-replacement.md).

*Failed attempt* for leaders of this release in the last case: list every backup that such an update replaces. Its settings are the same
whether it has retired that backup or missed it, so a cell that had only missed a `backup disable` withheld all garbage for a deleted store.

**Tests.** `TestUpdateRetiresTheBackupThatTheOtherSideOfAPartitionHasEnabled`, `TestKnownIssueFirstBackupOfALostMajorityIsNotRetired`,
`TestKnownIssueBackupOfALostMajorityIsNotRetiredAfterAnAbandonedStore`, `TestKnownIssueRemovalOfRunningNodesConfirmsTheBackupOfADiscardedSide`,
`TestKnownIssueUpdateThroughAnEarlierReleaseLeavesAMissedBackupUnretired`.
