# Span time went back in a recovery during an upgrade

**Found by** the developers, who had listed it as [a limit](recover-late-commit.md#cells-before-protocol-version-4).

**Symptom.** A cell of protocol version 3 lost 5 minutes, and was recovered with a clock that was an hour slow. Its span time went back by 3 minutes, so expired
writes could commit. With a correct clock, it made no jump at all if either the command or the source ran on the previous release.

**Cause.** Only an upgraded first leader made the jump, only if an upgraded command had asked for it, and it measured the lost time by its wall clock.

**Fix.**

| Case | Now |
|---|---|
| The source, or a node of a restored cell, runs the previous release | The command writes the jump into the first state. An upgraded leader adds only what its own clock shows beyond that |
| The command runs on the previous release | An upgraded source marks the recovery itself, and its leader jumps |
| A slow clock, without a backup | The jump has 30 further days for each incarnation since the source's, so a return to an older state also exceeds the later ones |
| A slow clock, with a backup | The lost time reaches at least to the backup's last mark, which the lost leader has dated |

The earlier argument against a long jump holds only with a backup: a leader of version 3 counts the jump towards the restore window before it answers
`UNREFERENCED`. Without a backup there is no window.

| Option | Decision |
|---|---|
| Start every recovered cell at version 4 | Rejected: it would [run on one disk](recovery-raises-protocol.md) until more nodes are upgraded, and a restore would wait for three upgraded racks |
| Measure the lost time by the monotonic clocks of upgraded nodes | Rejected: the survivor lags because its rack was down, and that can be the only upgraded one |
| Let upgraded nodes mark a restore that the previous release has ordered | Rejected: the replicas of a mixed cell would start from different states |

**What cannot be fixed** (`recovery-during-upgrade`).

- A command of the previous release needs only a majority of nodes and the new replicas, and all of those can run that release. No code of this release then runs, so
  it can neither jump nor refuse. `TestSpanTimeJumpsIfAnyUpgradedNodeTakesPartInARecovery` shows it. A restore of a region also takes its jump from an upgraded leader only.
- With a slow clock and a backup that ended long before the cell, the survivor, the backup and the clock are the same after a loss of one minute and, with a slower clock, of
  a day. A skip below a day lets an expired write commit in the second case. A day makes a leader of version 3 report lost writes as `UNREFERENCED` within the restore window in the
  first. Only the rejected start at version 4 avoids both. `TestKnownIssueRecoveryBeforeProtocolV4WithAWrongClock` shows it.
- A mark has a wall time, so it is too early if the lost leader's clock was slower than that of the survivor's last entry. A span that returns to a source which was
  down for over 2 minutes is not covered either, for the reason above.

**Cost.** In a cell without a backup that is recovered during an upgrade, the garbage that a leader of the previous release writes afterwards is delivered 30 days
later, and so is the later garbage of its bucket. Such a leader also forgets the uploads that were completed before the recovery, so it refuses a repeated completion.

**Tests.** `TestRecoveryBeforeProtocolV4NeedsNoCorrectClock`, `TestRecoveryBeforeProtocolV4TakesTheLostTimeFromTheBackup`,
`TestSpanTimeJumpsIfAnyUpgradedNodeTakesPartInARecovery`, `TestSpanTimeJumpsInARestoreOntoThePreviousRelease`.
