# A backup that silent nodes cannot learn of is provisional

**Found by** independent testers of backups: [outage-hides-successor](outage-hides-successor.md), and `discarded-side-backup` in
[discarded-side-enables-backup](discarded-side-enables-backup.md). The fix also covers most of [unknown-backup](unknown-backup.md).

**Symptom.** `init --from-backup` accepted a backup whose locations another side of a partition had freed.

**Cause.** A new backup was safe only through its retirement in the previous store. If that write failed, or the store was abandoned or absent, nothing recorded it.

**Fix.** The new store records the nodes that did not answer `backup enable`, and a restore of the region then needs `--accept-freed-locations`, if

- they are more than half of the region. A recovery needs that many, so the command can be running on a discarded side; or
- the previous backup does not name the new one, has a retirement by another command, or is provisional itself. Those nodes would not learn of the new backup
  after the others are destroyed.

The control cell deletes the record once each of those nodes answers or has left the map, and every cell writes the backup.

| Option | Result |
|---|---|
| Require the write to a disabled store | Rejected: operators delete that store, and `--abandon-store` would bring the bug back |
| A restore reads the previous store | Rejected: that store is usually gone, so every such backup would need the flag for ever |
| Any silent node makes a first backup provisional | Built and undone. It refused the restore in `TestKnownIssueFirstBackupOfALostMajorityIsNotRetired`, but also in `TestFirstBackupIsRestorableWhileANodeIsDown`: one dead node kept a region from a restorable backup |
| The partition's end confirms the backup | A wrong guess. Settings that only discarded replicas have end with them, so that backup still has the discarded state, and stays provisional |

**Cost.** A region that replaces a lost or deleted store while a node is down reports `backup_failing`, and needs the flag, until that node returns or is removed.
On real processes, `backup verify` passed 1.1 s after `node remove`. With a silent node, `backup enable` makes six more listings and `backup status` two. The
control cell makes two per check. The previous release neither writes, reads nor deletes the record.

**Tests.** `TestBackupOfADiscardedSideNeedsTheFlagForFreedLocations` (six cases) and `TestOutageOfADisabledBackupMakesItsSuccessorProvisional` failed without the
fix. `TestBackupIsProvisionalOnlyWhileASilentNodeCannotLearnOfIt` covers the legal operations. On real processes, the restore of a backup that two voters had
enabled during an outage of the disabled store exited 0 before the fix and 3 after it, and 0 with every node running.
