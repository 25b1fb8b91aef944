# A leader behind a queue of 2 s failed calls

**Found by** the control runs of [congested-follower-election](congested-follower-election.md). `tc tbf` limited what a real leader received to 400 kbit/s,
with a queue of 2 s, under 100 PUTs/s of 2 KB. A quarter of the runs failed up to 670 calls. The runs of [slow-leader-link](slow-leader-link.md) had been too few.

| Cause, from a trace of each tick | Fix |
|---|---|
| A follower whose node leads no cell knew no round trip until the leader asked. The answer took 3 s, and until then it seemed as slow as the leader | It measures once per heartbeat, and reports an unrequested round trip only up to 15 ms |
| Responses arrived in bursts, so one follower seemed silent and the early order to campaign was withheld | Only a closed connection withholds it. A stream closes after 3 s of silence |

| Build | Runs that failed a call |
|---|---|
| Before | 16 of 64 |
| Followers always measure, at every tick | 3 of 64 |
| The second fix alone | 13 of 64 |
| Both fixes | 0 of 64; the slowest call took 4.5 s |

**Rejected.** Reporting every unrequested round trip makes a healthy follower seem slow whenever the third voter is. Named transfers to it are then refused.

The earlier knowledge exposed an election while a restarted follower received a large entry, in `TestFollowerThatRestartsDuringATransferGetsTheEntryFromTheLog`.
A leader was exempt only for entries that it was proposing. Exempting it while it sent parts to any voter was a
[regression](lagging-voter-keeps-slow-leader.md).

**Cost.** Five pings per second for each pair of followers on a node that leads no cell. An early order within 3 s of another voter's power loss can waste an
election. The margin to a timeout of 5 s is small, and a longer queue is not measured.

**Tests.** `TestSlowLeaderLeavesBeforeItsRequestForRoundTripsIsAnswered` and `TestSlowLeaderLeavesWhileAFollowerSeemsSilent` failed before.
`TestFaultyVoterDoesNotMakeTheOtherFollowerSlow` fails with the rejected option.
