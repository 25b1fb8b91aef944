# A stalled store hid an unfinished restore

**Found by** an independent tester of backups (`store-stall-hides-restore`, later `unreported-restore`).

**Symptom.** A cell lost its majority during a bucket restore, and the old store stalled for 2.3 s during `backup enable NEW_URL --confirm`. The region was then
`HEALTHY` with under 5,000 of the bucket's 200,000 objects, in 3 of 3 runs. If both sides of a partition changed the URL, the merge likewise kept only the
restores that the later command had listed.

**Cause.** A cell reported a restore of a replaced backup only if the command had listed it. `inheritRestores` ignored a failed read of the holds, which has 2 s.

**Fix.** The cell's own state decides. Once a backup has been replaced, a leader reads its bucket records after 30 s, and again after a change of its spans or
of the settings. A restored region names such a restore too. The plan says that the read has failed.

| Rejected | Reason |
|---|---|
| Refuse after a failed read | `--abandon-store` must still work, and a hold that a full store has refused is only in the cell |
| Merge the lists of both sides | A restore that began under the losing URL is in neither |
| Scan at the start of a term | A cold restart must not read every bucket |

**Cost.** In a region that has ever replaced or disabled a backup, one paced scan of a cell's bucket records per term, and at most one per 30 s while moves
run. An unlisted restore is reported 30 s after an election or a move.

**Tests.** `TestPlanNamesAFailedListingOfUnfinishedRestores`, `TestCellReportsARestoreThatAChangeOfTheURLHasNotListed` and
`TestRestoredRegionReportsARestoreThatAChangeOfTheURLHasNotListed` failed without the fix.
