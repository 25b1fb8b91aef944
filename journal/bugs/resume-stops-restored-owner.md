# `garbage resume` stops the writes of a bucket that was cut over to a restored region

**Found by** an independent tester of replication and restores.

**Cause.** The restored region adopted its source's handover with demotion count 2, while its own bucket had counted one
demotion. The counts of two regions are not comparable once both have changed the role.

**Fix.** Before a cutover promotes its destination, it calls `RecordHandover` there with `is_received`. Only a restored copy
records that. Its `garbage resume` then adopts no handover of that bucket, whose role no longer comes from the backup. The record has the
bucket's own count, so a recovery to a time before the claim still stops it.

| Option | Why not |
|---|---|
| Skip each bucket with a handover of its own | That precedes the demotion, which may never follow. And a bucket that was restored as a standby has none |
| Compare the time of the promotion with that of the restore | A span keeps only its last recovery, so each later one would stop the bucket again |
| Store in the bucket the restore under which it got its role | It must be part of the state of a split bucket, or a partition that adopts an old role would count as confirmed |

A cutover with a certificate that is limited to accounts, or to a region whose list is full, records nothing. The bucket then stops as
before, and `bucket promote --confirm` releases it.

**Cost.** One more call before a cutover's write pause, which any node of an ordinary region answers by itself.

**Test.** `TestResumedGarbageStopsNoWriteOfARestoredOwner` was the expected failure.

In a later check, it failed at its last write once the cutover no longer recorded the reception.
