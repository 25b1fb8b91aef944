# A restored cell started on reserved nodes

**Case:** `restore-on-reserved-nodes`.

An independent tester of the operator's tools reserved two nodes while they read the backup for `cell restore`. Both commands
exited 0, and stopping the nodes stopped the cell.

**Cause.** The restore chose its voters before the download, and the guard learned of them only afterwards.

**Fix.** The command that publishes the voters checks that each still accepts replicas. If one does not, the restore
chooses and stages again, up to three times.

Recording the planned voters would let the guard refuse the maintenance, but the record would outlive a restore whose
node crashes.

**Cost.** Another download on each new voter.

**Test.** `TestLostCellDoesNotStartOnANodeThatWasReservedSinceItsPlan`.
