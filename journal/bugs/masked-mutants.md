# Four mutants survived

**Found by** `make test-mutation`. No product code was wrong.

**Three were masked.** [Witnessed marks](witnessed-marks.md) made the reverted replica suspect in the tests of
`RestartedReplicaKeepsOldTerm`, `OldCopyOfOneReplicaRuns` and `VoteIsNotWitnessed`, with or without the mutated mechanism. Those mechanisms
still matter whenever no witness has a mark. The tests now call `suppressWitnessedMarks`, and keep every assertion. Isolating or
restarting the witness was rejected, because the tests also need its record of the generations.

An independent review found that the three scenarios then no longer ran with marks, as they do in a real region. Each now runs both ways.
Each mutant failed the variant without marks in 5 of 5 runs.

**One never ran.** `MoveStopsWaitingForTheBackup` named a test of real processes without `uses_processes`, so the nodes ran an
executable without the mutation. It now names `TestRegionRestoreKeepsABucketWhoseDestinationCouldNotUploadForLong`, which runs in the
mutated process on the simulated clock.
