# A partition lost its share of a finished restore

**Found** by independent testers of restores: `cell-restore-hides-mix`, `region-restore-hides-mix`,
`reported-split-restore-expires` and `first-partition-loses-restore-end`. After a cell or region restore, a split bucket had
two states and no report, or a report whose command was refused once its time had left the window.

**Cause.** The shared state forgot a restore at its end, so a partition that had lost all of it noticed nothing. One that had
lost a part marked only its own hold, and the other partitions released their garbage.

**Invariant: a partition that adopts the end of a restore has all its steps.** The state keeps the last finished restore. A
recovered partition without its result makes it run again under the next ID and a higher revision. All partitions adopt that
as they would a new restore, and the first stores the hold again. `init --from-backup` applies the same rule to the staged
partitions, so it prints the command, and the new region can finish the restore from its source.

| Option | Why not |
|---|---|
| Keep each partition's result for ever, and compare only IDs | A partition of protocol version 5 drops it, and would reopen an old restore after the upgrade. The state has the revision of the end instead |
| Reopen in a partition that has no record | `cell recreate` would reopen a restore of any age |
| Repeat only that partition, automatically | It would silently undo the writes since the recovery |

**Not covered.** A partition whose replica has also missed its own split was [fixed later](forgotten-split-hides-restore.md). A restore that finished under protocol version 5 is reopened only by a
partition that has at least its start.

**Cost.** About 30 bytes in the record of a bucket that has been restored. A repetition undoes the writes since in all
partitions. If their garbage has been delivered it is refused, and a restore to the present ends the report.

**Tests:** `TestPartitionThatLacksStepsOfAFinishedRestoreReopensItEverywhere`, and `split_restore_phases_test.go` in the simulation.
