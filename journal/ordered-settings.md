# The control cell orders the backup and garbage settings

**Cases:** `unknown-backup`, `provisional-during-upgrade`. It replaces [retention-merge](bugs/retention-merge.md),
[backup-replaced-in-partition](bugs/backup-replaced-in-partition.md), [unknown-backup](bugs/unknown-backup.md),
[missed-backup-replacement](bugs/missed-backup-replacement.md) and [provisional-backup](bugs/provisional-backup.md).

**Problem.** Any node could change the settings, so both sides of a partition could start a backup. Each fix added a mechanism: a revision per
setting, a list of replaced backups, successor chains in the stores, a search of the store before each release, and provisional backups. One case
stayed open, because a destroyed side leaves no evidence of its backup. Since the [release limit](release-limit.md), garbage waits for the
control cell anyway, so a resume or a shorter window without that cell had no effect.

**Invariant.** No change is sent to the cells before most nodes have stored it in the routing map. That is the quorum of moves. Each
`control recover` and `cell recover` reaches one of those nodes, so the changes form one sequence. A pause is the only exception.

The node that receives a command forwards it to the control leader, which

1. waits up to 10 s for the quorum, so that a side which may be discarded marks no store;
2. retires and activates the stores, outside its rounds, so that a stalled store delays no repair;
3. commits the settings, unless another change has intervened;
4. waits for the quorum of the new map, and sends the settings to the cells.

| Question | Options | Choice |
|---|---|---|
| Who finds the leader? | The CLI, as for `cell restore`; or the node | The node. The commands of 6d4c551 call any endpoint |
| Is a forwarded request repeated? | After any timeout; or only after `NOT_LEADER` | The second. After a commit, the same `--confirm` has no loss, and then means "let this copy write the backup" |
| What orders two settings? | The revision; or the control epoch first | The epoch. A new cell or a `cell recover` takes the settings from a map that may have had no quorum, and a revision follows a clock |
| What orders a pause and a resume? | The clocks, as before; a set of pause IDs; or a counter | A counter: a resume adds 1 to the last pause that it has seen, and a pause adds at least 2. A slow clock could lose a pause, and the set needs a bound that 6d4c551 would not keep |
| Does a pause raise the revision? | | No, or its stale copy of the other settings would prevail. It is added to the settings that the cells have, not to those of the map |

A pause also reads the result from each cell, and repeats with a higher counter if a cell had a later resume. So a pause that exits 0 holds
whatever the clocks show. One that has reached only some cells can still lose, if its side has missed both a later pause and its resume, and its
clock is behind that pause. That was [fixed later](bugs/partial-pause-lost.md).

**Stored data and the upgrade.**

- `SettingRevisions` stays, with every field set. A leader of 6d4c551 would otherwise ignore a pause with an unchanged revision, or take single
  settings from its own older copy. For the same reason a retired entry of `replaced_backups` stays in the list.
- A pause by 6d4c551 raises the revision. The order therefore uses the last revision of the other settings first.
- An unretired URL still withholds all garbage. Every change retires it, and the control cell commits an empty change for that.
- A provisional record is ignored. It meant that evidence is missing, which every restore of a region now assumes.
- While a node of 6d4c551 leads the control cell, an upgraded node refuses changes, and a node of 6d4c551 applies them as before.

**Cost.**

- `backup enable`, `backup disable`, `garbage resume` and `garbage grace-period` are refused without the control cell or most nodes, after 10 s.
- A pause that only unreachable cells have returns with them, also after a later resume.
- A promotion no longer follows the retirement of its source to the source's next backup. If the source has changed its URL since the copy, the
  promotion needs `--accept-freed-locations`, and a restore from that next backup is only unverified.
- A side that removes the running nodes of the other has the quorum, and can start a backup. Its restore is unverified.

**Not closed.** `skipped-incarnation` concerns a whole copy of a region, which has its own control cell. The order changes nothing there. It was [fixed later](bugs/skipped-incarnation.md).

**Tests.** `ordered_settings_test.go` in the simulation, `settings_test.go` in `internal/cell/backup`, and `TestSettingsPassBetweenTheReleases`
with the program of 6d4c551 on either side.

## The split by job

| Package | Job | Boundary that `test/structure` checks |
|---|---|---|
| `cell/backup` | Layout, readers, checks, expiry, staging | Names no `cell.Leader`, replica or RPC. It imports `cell` for the encodings of a state |
| `cell/backup/upload` | A leader's snapshots and log | |
| `cell/backup/bucketrestore` | Bucket restores, above `upload`, whose term and writer history it needs | |
| `control/backup` | Settings, status, the copies of the map | Imports neither `control` nor `upload`. It reads an `Observation`, and has four methods of the leader |

`cell restore` stays in `control`, because it is a restart of a cell. The move exported about 150 names, mostly the fields of blob names, which the
shipper builds. A narrower interface would have meant a rewrite of the shipper.

| Lines without tests and generated code | 6d4c551 | Now |
|---|---|---|
| `cell/backup` and below | 7,868 | 7,185 |
| `control/recovery` | 1,775 | 1,392 |
| Settings, status and map backup in `control` | 1,131 | 1,184 |
| Every file of backup, restore, recovery, retention and the release limit | 16,723 | 15,694 |

The aim was a fifth fewer, and the result is 6%. The order of the settings removed 816 lines and added 467. The totals also include the release
limit, the new refusals of a recovery, and the imports of the split files. What remains is mostly the chain, its checks and its repair.
