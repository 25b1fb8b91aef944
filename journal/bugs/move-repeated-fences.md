# A move whose fences all timed out was never canceled

**Found by** an independent tester of the core, as a lead.

**How it showed.** On the simulated clock, with each fence held beyond its timeout, a move fenced its bucket 481 times
in 12 minutes and was still running. Each fence delayed the writes for 1 s. It was not reproduced with separate
processes.

**Cause.** Only 10 minutes without a committed batch canceled such a move, and each attempt committed the writes that
had arrived since the previous one.

**Fix.** The source cancels the move after 60 attempts that have failed with the span fenced. It also reports the fence's
timeout as the reason, where it could report "context canceled".

A limit on the time since the first failed fence was rejected: one failed fence and a later outage of the destination
would then cancel a move that delays no write. The count is kept in memory, like the time of the last progress, so it
starts anew with each leader of the source.

**Cost.** A move whose destination misses 60 fences must be started again, and copies everything again.

**Test.** `TestMoveIsCanceledIfEveryFenceTimesOut`.
