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
