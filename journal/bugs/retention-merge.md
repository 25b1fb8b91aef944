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

**A wrong first version.** A node of an earlier release changes a value without its revision. An independent tester of the fixes showed that an
earlier `garbage resume` then overrode such a pause (`earlier-resume-prevails`), and that a resume and pause through such a node passed for an
uninterrupted pause (`mixed-pause-freed`). The revisions now name the update that they describe, and any other update counts for every setting.

The merge of [two backup URLs](backup-replaced-in-partition.md) needed more.

**Cost.** One optional field in the settings. **Tests:** `TestUpdateKeepsEachSettingThatItHasMissed`,
`TestUpdateThroughAnEarlierReleaseCountsForEverySetting`.
