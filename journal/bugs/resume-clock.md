# A second recovery with a wrong clock made span time go back

**Found by** the developers, who had listed it as [a limit](recover-late-commit.md#repeated-recoveries-with-a-wrong-clock).

**Symptom.** A recovered cell served for 5 minutes, and was recovered again from a replica that had stopped at their start. With a clock that was 4 minutes slow, its span
time went back by 3 minutes, so expired writes could commit.

**Cause.** Only the wall clock bounded the time that the lost incarnation had reached.

**Fix.** Span time advances no faster than a monotonic clock, so any node that runs meanwhile can bound it without hearing from the cell. Each node has a resume clock, which
the first recovery starts. Every recovery, recreation and restore of a cell raises it on all reachable nodes to the maximum of their resume clocks and wall clock targets, and
needs more than half of the nodes for that. It advances at 1.5 times the monotonic rate, is stored at growing intervals, and spreads with gossip. A span resumes at or above
it. The clock belongs to the region, so moves, disputes and recreated cells need no rule of their own.

The rate is above 1 because a crash loses up to a fifth of a node's uptime. It is below the wall clock target's 2, so correct clocks give the same jumps as before.

| Option | Decision |
|---|---|
| A fixed skip for each incarnation | Rejected: a skip of a year permits under 250 recoveries, and a span's count must include those of all its earlier owners. A shorter skip fails after a longer loss. A restored region has no fences, so a second restore would go back with correct clocks |
| The leader stores its time on other nodes | Rejected: a cell that is cut off cannot, and that is when its replicas fall behind |
| Span time stops at a limit that most nodes have granted | Rejected: a cell that is cut off would let no deadline pass, and would commit writes after their calls had ended |

**What cannot be fixed** (`repeated-recovery-wrong-clock`). A cell serves while all other nodes are off. Take two runs in which it does so for a minute and for n years, and is then
destroyed, except for a replica that stopped at the start. With a wrong clock, the recovery sees the same disks and the same time in both, and makes the same jump. That must exceed n years for every
n, and span time has 292. The same holds if the other nodes are destroyed too, as between two restores of one region's backup. `TestKnownIssueSecondRecoveryFromAnEarlyStateWithAWrongClock` shows it.
Nodes whose runs last only a second or two count as off.

**Cost.** After a region's first recovery, each node writes a file of 8 bytes at intervals that grow from 1 s to 10 minutes. A recovery makes two more calls to each node. A clock that
is ahead on any node lengthens the jump, to at most 230 years of span time, and later recoveries of the region continue from there.

**Tests.** `TestSecondRecoveryFromAnEarlyStateNeedsNoCorrectClock`, `TestClockOutrunsSpanTimeAcrossCrashes`, `TestResumeClockReachesANodeThatMissedTheRecovery`.
