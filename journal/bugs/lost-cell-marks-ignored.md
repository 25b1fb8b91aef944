# A region restore ignored what a lost cell had released

**Case:** `lost-cell-marks-ignored`.

**Found by** an independent tester of backups.

**Symptom.** The uploads of a cell failed for longer than the window. A bucket moved to another cell, which delivered a
replaced location and then lost its snapshots. `init --from-backup --accept-loss` took the bucket from the first cell's
old backup, and served the freed location without `--accept-freed-locations`. It needed a window that was raised
afterwards, or a region of two cells. In the latter, the stalled cell was not even named as a loss.

**Cause.** The check of old copies compared only the ends of cells with a snapshot, and only with the newest window.
A cell without a snapshot had no marks in the comparison, although the store had them.

**Fix.** A cell without a snapshot keeps its marks. `FindReleasedTime` bounds what any cell has delivered: by every
mark, by the earliest restore time, and by the window for a cell without a mark. If one cell has a loss, no other may
end before that time. The marks of all cells count, because a span can have passed through a third one. The time of a
lost cell's mark also counts when early ends are named.

The search for the same mistake found two more:

- A source with a current backup can still have its handed-off copy, as when it cannot reach the destination. That
  copy is older than the backup's end by an unknown time, so it needs the flag if the destination has no snapshot.
- A cell that fell back to an earlier snapshot during staging lost the name of its early end.

**Rejected.** Refusing only if the newest routing map gives the lost cell one of the old copy's spans. The map can lag
behind a handoff, and a handoff does not wait for the source's backup.

**Cost.** A restore needs the flag if one cell has a loss and another ends before the released time, even if no span has
moved between them. It also does if a cell has neither a snapshot nor a mark and the backup is older than the window.

**Tests.** `TestRegionRestoreConsidersWhatALostCellHasReleased`, `TestRegionRestoreRefusesTheHandedOffCopyOfALostCell`,
`TestOldCopyWithinTheWindowOfALostCellIsOnlyALoss`.
