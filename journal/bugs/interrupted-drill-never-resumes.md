# An interrupted restore of a running region could not be repeated

**Found by** an independent tester of the operator's tools (`interrupted-drill-never-resumes`).

**Symptom.** A node died while `init --from-backup` created the replicas. Each repetition was refused, and told the operator to repeat the command.

**Cause.** The region ID covers each cell's restore point, so that no cell gets replicas of two states. The backup of a running source advances
every few seconds, and only the placement was stored. A point that had moved to avoid damage had the same effect.

**Fix.** The first data node stores the source's map, the points and the settings with the placement. A repeated call stages those points. If the
backup has advanced, it first checks that the source has released no later garbage.

| Option | Decision |
|---|---|
| Discard the replicas of the first call | Rejected: it needs a call that deletes data and unbinds a node from its region |
| Store the initial effects of each cell | Rejected: each can have an ownership record for every span |

**Cost.** A larger `initial-placement` file. Once the source has expired a stored point, the data directories must be emptied, as the error says.

**Test.** `TestInterruptedRestoreOfARunningRegionResumes`.

## Regression: a resumed restore accepted a retired backup

**Found by** an independent tester of the fixes (`resumed-restore-retired`). After the interruption, another copy retired the backup and freed
locations. The repeated call exited 0, and its region served them.

**Cause.** It checked the source only if a point had advanced, and a retirement moves none. It also skipped the checks of losses and freed locations.

**Fix.** The first call also stores each cell's loss and end time. A repeated call makes the checks of a first one on those ends, with the current
marks, retirements, forks and maps. Checking the source's marks in every case was rejected: it refuses a backup of layout 1, which has none.

**Cost.** A repeated call needs the same `--accept-loss` and `--accept-freed-locations` as the first. If only the repeated call needs
the latter, [it records the loss through the cells' logs](resumed-restore-delivery-loss.md).
**Test.** `TestResumedRestoreOfAStoppedRegionRepeatsEveryCheck`.
