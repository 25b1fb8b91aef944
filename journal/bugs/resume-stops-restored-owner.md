# `garbage resume` stops the writes of a bucket that was cut over to a restored region

**Open. Found by** an independent tester of replication and restores.

**Cause.** The restored region adopts its source's handover with demotion count 2, while its own bucket has counted one
demotion. It needs two demotions in the source after the restore. The error is on the safe side.

**Test.** `TestResumedGarbageStopsNoWriteOfARestoredOwner` is the expected failure, and checks the remedy.
