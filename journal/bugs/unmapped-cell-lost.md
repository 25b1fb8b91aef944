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

**An independent tester of restores** found the first version incomplete, on real processes. Each of its scripts now passes.

| Find | Cause | Fix |
|---|---|---|
| A bucket moved away and back, and one early segment was lost. It got 1 of its 102 objects | Only spans without any copy were searched | So is each span whose newest copy precedes its latest owner |
| The former owner had been removed or recovered | Neither a removed cell nor an earlier incarnation was searched | Both are. An incarnation counts only until the recorded start of its successor |
| A partition came from before a bucket restore and a split, and nothing reported the mix | The copy lacked the record below its span, and `init` skipped an unsplit record | The copy [inherits the progress](forgotten-split-hides-restore.md), and `init` compares both kinds |
| `init` reported a mix in an intact bucket, as before this fix | It compared a partition that a later owner replaces | It skips those |

**What remains lost:** the writes since the last move, and a span whose move is older than the kept snapshots. The search skips damaged states, and an owner whose own backup ends while it was moving
or disputing the span. `cell restore` does not search.

**Cost.** Only a restore with a lost span reads more. It can now need `--accept-freed-locations`, where it served the span empty.

**Tests.** `TestRegionRestoreTakesTheSpanOfAnUnmappedCellFromItsFormerOwner` and `TestRegionRestoreTakesAMovedBucketFromItsFormerOwner`. `TestRegionRestoreAcceptsTheLossOfTheOnlyCopyInAnUnmappedCell` and
`TestRegionRestoreNamesTheLossOfAnOwnerOfWhichTheStoreHasNothing` now damage the earlier snapshots, so that they still have no copy.
