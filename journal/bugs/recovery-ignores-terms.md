# A recovery ignored what the backup knew about its replica

**Found** as a lead by reading `compareWithBackup`, and while trying to refute [two proofs](../impossible-fixes.md). All three cases were then reproduced in the simulation.

| Symptom | Cause | Fix |
|---|---|---|
| A deposed leader had 8 discarded entries, up to index 20, and the backup had its successor's acknowledged write at index 18. `cell recover` chose the replica without a word, and `cell restore` was refused | Both compared only indexes | `RestorePoint` has the term of the leader that uploaded its end. A replica reaches that end only by its commit index, or with an entry of at least that term |
| `--discard-uncommitted` dropped an acknowledged write that the backup had | The truncation used only the replica's commit index | It keeps the entries that the backup shows to be committed |
| Without the control cell, `--accept-unverified-locations` accepted a state whose garbage the backup's marks showed as released | Only a restore read the marks | A recovery reads them too, also that of an archive, which an independent tester of reads found missing. It does so if nothing proves its state safe, and then needs `--accept-freed-locations` |

An independent tester of the operator's tools added a lead. With a corrupt replica and an outdated one, `cell recover` chose the outdated one and advised `cell restore`, which refused because
of the corrupt one. A corrupt replica no longer prevents a restore: `TestRestoreIsAllowedBesideACorruptReplicaAndAnOlderOne`. That was not reproduced on a region.

The backup does not store the term of each entry. The writer's term is an upper bound, so a replica can count as older although it has the same entries, if a new leader has
uploaded only a part of a backlog. Both commands then work. Storing the terms would have changed the format of segments.

**Cost.** One more listing of the backup with `--discard-uncommitted`.

**Tests.** `recovery_backup_evidence_test.go` in the simulation, with a mutant for each.
