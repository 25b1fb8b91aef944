# A move took a bucket out of `garbage pause`

**Found by** an independent tester of the core. With the control cell and a move's destination down, the source confirmed
`garbage pause`. The destination returned, the move finished, and it delivered the bucket's garbage 3 s after its start.

**Cause.** Only the control leader gave retention settings to a cell that had missed them, and a move needs no control cell.
A longer grace period and `backup enable` were lost in the same way.

**Fix.** Every batch of a move carries the source's settings, and the destination merges them before it applies the batch.
A handoff needs the acknowledgement of the batch with its fence. A pause that the source commits after that batch is
concurrent with the handoff, and the command reports the destination if it has not confirmed.

**Cost.** The settings' bytes in each batch, and one log entry when they differ.

**Tests.** `TestDestinationAdoptsAPauseThatItHasMissed` failed without the merge.
`TestDestinationKeepsAPauseThatTheSourceHasMissed` checks the other direction.
