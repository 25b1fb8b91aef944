# A retention command reverted the settings that it had missed

**Found by** an independent tester of recoveries (`stale-settings-prevail`).

**Symptom.** `garbage pause` reached one side of a partition, and `garbage grace-period` later the other. After the partition, garbage was
delivered although nobody had resumed it.

**Cause.** All settings shared one revision, so the later command's stale copy of the others prevailed.

| Option | Decision |
|---|---|
| Require most nodes or cells | Rejected: `garbage pause` is needed most when much of the region is down |
| Require the control cell | Rejected for the same reason |
| A revision per setting, and a merge wherever two copies meet | Chosen |

**Fix.** `MergeRetention` runs in the cell's leader, the control cell, recoveries and region restores. A merge that changes the newer copy gets a
new revision, so it also spreads to nodes that compare only revisions.

**Limits.** A node of an earlier release changes a value without its revision; on equal revisions the newer copy still prevails. If both sides of a
partition name a backup URL, the later prevails and the other backup is not marked as retired.

**Cost.** One optional field in the settings. **Test:** `TestUpdateKeepsEachSettingThatItHasMissed`.
