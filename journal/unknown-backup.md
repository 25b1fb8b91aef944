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

| Case (`unknown-backup`) | Why that side cannot mark it |
|---|---|
| One side is destroyed, and there was no earlier backup, or a command has abandoned it | No message and no store has carried the URL to it. It would have to refuse every change, or withhold all garbage, until each node has answered. Destroyed nodes never do |
| The previous release runs the later command | That program reads no retirement, and its leaders take the later settings whole and then release garbage |
| The surviving side runs `backup disable`, and the destroyed side later enables a URL | A region without a backup reads no store, and may have deleted it. The other side reads the same record as after a failed `backup disable` of its own, when its new backup must be restorable (`TestKnownIssueBackupIsNotRetiredByASideThatHasDisabledItsOwn`) |

Another case, in which the destroyed side ran the later command, [is fixed](missed-backup-replacement.md).

*Failed attempt* for leaders of this release in the second case: list every backup that such an update replaces. Its settings are the same
whether it has retired that backup or missed it, so a cell that had only missed a `backup disable` withheld all garbage for a deleted store.

**Tests.** `TestUpdateRetiresTheBackupThatTheOtherSideOfAPartitionHasEnabled`, `TestKnownIssueFirstBackupOfALostSideIsNotRetired`,
`TestKnownIssueUpdateThroughAnEarlierReleaseLeavesAMissedBackupUnretired`.
