# A recovered cell started with its survivor's retention settings

**Found by** independent testers of backups and of recoveries (`pause-lost-by-recover`, `archive-undoes-pause`,
`recover-disables-backup`).

**Symptom.** A follower or an archive missed `garbage pause` or `backup enable`. After `cell recover` from it, the cell delivered garbage until
the control cell's next round, or for good without a control cell. Later recoveries and restores then referenced freed locations.

**Cause.** `cell restore` and `cell recreate` wrote the newest settings into a new incarnation; both paths of `cell recover` did not.

**Fix.** `protectLocations` merges the settings of the routing map, of every other cell's leader, and of every readable replica and archive of the
cell, and adds them to the incarnation's first effects. The cell's own copies count because a command can have reached no other cell.

**Limit.** If only the destroyed replicas had stored a command, no evidence of it exists. It is lost like their other writes. [Closed later](pause-lost-with-replicas.md).

**Cost.** None on the request path. **Tests:** `TestRecoveryKeepsAPauseThatItsSurvivorMissed`, `TestRecoveryKeepsAPauseThatItsArchiveMissed`,
`TestRecoveryKeepsTheRestoreWindowOfABackupThatItsSurvivorMissed`.
