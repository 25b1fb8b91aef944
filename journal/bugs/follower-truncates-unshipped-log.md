# A follower dropped entries that the backup lacked

**Found by** an independent tester of large states, who twice saw a gap with a healthy store.

**Cause.** A heartbeat carries the minimum of what the backup and the slowest member need. Once a dead member needed
more than the limit, a follower dropped everything that it had flushed. As the next leader, it could not continue the
backup. The test shows this truncation; the two observed gaps were not reproduced.

**Fix.** A follower, and a leader in its first ticks, keep the newest entries up to the limit. That is at least what the
leader keeps for the backup. A second index in the heartbeat would save disk space, but needs a protocol change.

**Cost.** While a member is far behind, followers keep 64 MiB to 1 GiB of log, where they averaged half of that.

**Test.** `TestFollowerKeepsRetainedEntriesWhileAMemberIsTooFarBehind`.
