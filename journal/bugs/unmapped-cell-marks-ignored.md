# A region restore ignored a lost cell that no stored map listed

**Case:** `unmapped-cell-marks-ignored`.

**Found by** an independent tester of backups.

**Symptom.** The uploads of a cell and of the routing map failed. A bucket moved to a new cell, which delivered a
replaced location. The store then lost that cell's snapshots. `init --from-backup` named no loss, and served the freed
location. If an intact cell had handed off a span too, it refused with "no cell has a complete copy", and no flag
lifted that.

**Cause.** `ReadNewestMap` added an unlisted cell only if it had a snapshot. `FindEnds` also took every cell without a
snapshot and a route for a new one. The report named only the latter, which the reproduction did not reach.

**Fix.** A leader records a release in a mark only after its first snapshot, so such a mark proves that the snapshots
were lost. Both functions then treat the cell as lost, and the checks of `lost-cell-marks-ignored.md` apply.

**Rejected.** Counting any mark, segment or handoff as evidence. A new cell has those before its first snapshot, and
its region must restore without a flag.

**Limit.** The cell is still omitted if its marks are lost too: the known issue `unmapped-cell-lost`, with
`TestKnownIssueUnmappedCellWithoutMarksIsIgnored`. If its whole backup is lost and the source's has stalled, the store
looks like that of a region which stopped before the cell was added. The refusal without a copy could be fixed by
adding the cell that `MissingCopyError` names. That changes the set of cells during staging, and was not attempted.

**Cost.** One more listing per unlisted cell.

**Tests.** `TestRegionRestoreConsidersWhatAnUnmappedCellHasReleased`,
`TestRegionRestoreAcceptsTheLossOfTheOnlyCopyInAnUnmappedCell`, `TestNewCellWithoutASnapshotIsNoLoss`.
