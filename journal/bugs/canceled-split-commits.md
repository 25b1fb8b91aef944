# A canceled split committed afterwards

**Case:** `canceled-split-commits`.

An independent tester canceled a split while its cell counted records. The result was `CANCELED` with no step done, and the
bucket had two partitions 5 s later.

**Cause.** No cancellation reached the cell, whose task ran for a minute after the last order.

**Fix.** The command raises the version of the cell's descriptor, which a delayed order must match to start a task. It then stops
the task, waits for a log entry behind it, and records the steps that have committed. A merge is canceled in the same way.

**Option.** Remembering canceled operations in the cell's leader would not survive an election.

**Cost.** The command is refused while the cell serves but does not confirm, as under a leader of protocol version 5. A cell that does
not serve need not answer, so an entry that it had already appended can still commit when it returns.

**Test.** `TestCanceledSplitCommitsNoFurtherStep`.
