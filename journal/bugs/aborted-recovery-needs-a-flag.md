# After an aborted recovery, its repetition asks for `--accept-unverified-locations`

**Open.** The refusal is safe, but needless. It has no expected failure yet.

**Problem.** `TestInterruptedMigrationKeepsEveryPart/cell_recovery` failed in one of three runs with the race detector, and in 1 of 134 without it. It wipes two of three nodes, and
recovers a cell at once. The survivor still led, and its log grew between the inspection and the fence, so the command was aborted. Every repetition was then refused, because
the span "can be served from a copy that precedes the cell's last recovery or restore".

**Cause, by reading.** The aborted command leaves its fence, and `mayHaveSuccessor` takes a fence for an incarnation that can have run. Here none had started.

The test is unchanged. A fix would record that a fenced incarnation was never started, or inspect the survivor again after the fence instead of aborting.
