# An import waited for a leader whose disk had stalled

**Found by** an independent tester of the core, as a lead.

**How it showed.** After `fsfreeze` of the leader's file system, `bucket import` of 900,000 versions still ran 35 s
later, although another node led the cell.

**Cause.** The batch was blocked in a file operation, which no context interrupts, and its handler waited for it. The
node still answered keepalives, so only the client's attempt timeout of 90 s could end the call.

**Fix.** The handlers of a batch and of a cancellation answer `OUTCOME_UNKNOWN` if their task is still running 1 s after
the replica's leadership has ended. The client repeats the call at the next leader, as after a lost response. The task
keeps its slot and the store until it returns. The same import now ended 7.7 s after the freeze, in one run.

A shorter attempt timeout would fail large batches, whose last one compares all locations. An export is not changed,
because it is meant to outlive the leadership.

**Cost.** One goroutine per batch. A batch that a former leader finishes more than 1 s late is sent again.

**Test.** `TestImportLeavesALeaderWhoseDiskStalls`.
