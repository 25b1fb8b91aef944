# A leader whose disk read slowly failed calls beside healthy followers

**Case:** `slow-read-leader`.

An independent tester of overloads limited the leader's disk to 50 reads/s. Of 15,000 GETs, 4,332 failed, and the leader stayed.

**Cause.** The leader's refusals throttled the account for the whole cell, which ended its hedges. Nothing transferred the leadership, because the call delay has
no term for reads. With [the client's fix](../replica-choice.md) alone no GET failed. But with 20% PUTs, 4,063 of 27,999 calls still did: each write reads on the leader.

**Fix.** A node measures the rate of its disk while that is saturated, which means busy for half of the time with reads of 100 ms, for 0.8 s. After a further 0.6 s below
80 reads/s, a leader leaves for a voter that is not known to be within a factor of 4. Each node remembers such a rate for 2 minutes, or until it has served twice
that. The former leader declines the leadership for as long, and a follower reports the rate as part of its queue delay. No message changed, and an earlier release reports a fast disk.

| Option | Result |
|---|---|
| The latency of reads as part of the call delay | Not built. A flood saturates any disk, and its queue would follow the leadership. The rate does not depend on the load |
| A follower probes its disk | Not built. A throttled disk answers single reads at once, so the probe must saturate it. Only that would prove a voter faster |
| Decline for the usual 30 s | With 8 cells, the balancer brought the leaders back after 35 s. No call failed |

**Cost.** Two mutex operations per read that misses the page cache. Among equally slow disks that only a leader loads, the leadership tries each once per 2 minutes.

**Tests.** `TestLeaderWhoseDiskReadsSlowlyLeavesAndStaysAway`, `TestClient_HedgesTheReadsOfAThrottledAccountAtASlowLeader` and
`TestClient_ThrottlesNoAccountWhoseReadsOnlyTheLeaderRefuses` failed before. `TestLeaderStaysOnAWorkingDiskThatItsLoadSaturates` and
`TestLeadershipTriesEachOfEquallySlowDisksOnce` guard against the rejected option.
