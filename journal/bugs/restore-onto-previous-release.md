# A restore put an upgraded cell on nodes of the previous release

**Found by** an independent tester of the operator's tools (`restore-onto-previous-release`).

**Symptom.** During a rolling upgrade, `cell restore` placed a cell of protocol version 4 on nodes of version 3. They misread a retry result, so one
retried PUT quarantined every leader in turn.

**Cause.** Only the descriptor had the version, and a backup has none. The new incarnation took the version of its nodes.

**Fix.** The first entry under version 4 stores the version in the cell's state. `cell restore` chooses among nodes that have it, and
`init --from-backup` names a node that lacks it.

| Option | Decision |
|---|---|
| Store the version with each snapshot | Rejected: the log after a snapshot can have a later one |
| Always require the current version | Rejected: a cell of version 3 must stay restorable on nodes that can still return to that release |

**A control leader or `init` endpoint of the previous release** ignores the record (`restore-by-previous-release`). That release does refuse a file
with an unknown format version, and does not take it for damage, so it offers no older state. Snapshots and segments of protocol version 4 now have
format version 2, with the same encoding, and a merged segment has the highest of its parts. Its `cell restore` and `init` fail before they create a
replica. An unreadable record in the state was rejected, because its `cell recover` parses that too. `cell recover` reads no backup in that release.

**Cost.** One key per cell. The restore waits for enough upgraded nodes, and for upgraded control nodes. A cell leader of the previous release
cannot restore a bucket from the backup of an upgraded earlier owner, and its `backup status` cannot describe an upgraded cell that has no leader.

**Test.** `TestStateOfThisReleaseIsRestoredOnlyOnUpgradedNodes`.
