# The leadership went to a follower with its own backlog

**Case:** J25.

**Found by** a run of `skewed` on real machines, which failed 2,690 calls ([real-machine-runs](../real-machine-runs.md)). It is
reproduced only on the simulated clock, with injected queue delays. A slow leader, a shutdown and an election each chose the follower
whose calls waited for 2 s, although the other had no queue.

**Cause.** A follower's call delay omits its queue of reads. An account's writes wait in the same queue once it leads.

**Fix.** A heartbeat response carries the age of the oldest call in the follower's queue. It counts in the choice of a successor and in the
delay of a campaign. Whether a slow leader leaves at all depends only on the excess over its own queue. A read that has returned to the queue
is ignored, because it has waited for the leader. So is a call in a batch that has started.

| Rejected option | Reason |
|---|---|
| A follower with a backlog declines the leadership | It blocks the balancer and drains, and keeps a slow leader whose queue is even longer |
| The queue is part of the call delay | A busy leader would hand over to an idle follower, and its queue would follow. Named transfers would be refused |

**Cost.** If all followers have a backlog, an election starts up to 250 ms later. A slow leader stays while all followers' queues exceed its own by about
half of its call delay. The previous release reports no queue. The effect on real 1-core machines is not measured.

**Tests.** `TestLeadershipGoesToTheFollowerWithoutAQueue` and `TestSlowLeaderStaysOnlyWhileItsFollowersHaveLongerQueues` failed before.
`TestQueuesOfFollowersBlockNoRequestedTransfer` and `TestLeaderDoesNotLeaveBecauseOfItsQueue` guard against the rejected options.
