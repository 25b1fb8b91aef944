# A region restore ignored the earlier copy of a lost span

**Found** by testers of backups, and [narrowed](../recovery-confirmations.md#unmapped-cells) to a named loss.

**Symptom.** A bucket moved to a cell whose snapshots the store then lost. The restored region had no such bucket, although the backup of its former cell had it as of the move. The routing
map made no difference: a listed cell, or one whose log lacks the segment of the move, lost the bucket too.

**Cause.** A restore read only the end of each backup, where the former owner has deleted its copy.

**Fix.** For each span without a copy, the nodes search the backups of its former owners backward for the last entry that owns it. The copy with the highest epoch is added to the staged store of the
owner, with its old record and span time. To `RecoverAll` that is an owner with an old backup, so the ownership protocol is unchanged. The copy's time counts in the checks for freed locations.

| Option | Verdict |
|---|---|
| Restore the former owner to before the move | Its other buckets would lose their writes |
| Advise `bucket restore` | Nothing tells the operator the names of the lost buckets |
| Search only the snapshots | It loses up to an hour before the move, and a span that passed through between two |
| **Add the span to the owner's store** | Chosen. The log is read only between snapshots whose records differ |

**What remains lost** has no copy in the store: the writes since the move, and a span whose move is older than the kept snapshots. The search skips damaged states. It does not read a removed cell, nor
an earlier incarnation, whose last entries can be those of a discarded majority. `cell restore` still refuses a cell without a snapshot.

**Cost.** Only a restore with a lost span reads more. It can now need `--accept-freed-locations`, where it served the span empty.

**Tests.** `TestRegionRestoreTakesTheSpanOfAnUnmappedCellFromItsFormerOwner` and `TestRegionRestoreTakesAMovedBucketFromItsFormerOwner`. `TestRegionRestoreAcceptsTheLossOfTheOnlyCopyInAnUnmappedCell` and
`TestRegionRestoreNamesTheLossOfAnOwnerOfWhichTheStoreHasNothing` now damage the earlier snapshots, so that they still have no copy.
