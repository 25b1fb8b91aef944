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

**Open.** A control leader or `init` endpoint of the previous release ignores the record (`restore-by-previous-release`). It would refuse only a
backup that it cannot read, and then its `cell recover` and `bucket restore`, which parse the same records, would fail too. That was not tried.

**Cost.** One key per cell. The restore waits for enough upgraded nodes.

**Test.** `TestStateOfThisReleaseIsRestoredOnlyOnUpgradedNodes`.
