# Span time goes back in a recovery during an upgrade

This bug is open. A fix was built, caused three regressions, and was undone. So was [a second](upgrade-shortens-window.md).

**Found by** the developers, who had listed it as [a limit](recover-late-commit.md#cells-before-protocol-version-4).

**Symptom.** A cell of protocol version 3 lost 5 minutes, and was recovered with a clock that was an hour slow. Its span time went back by 3 minutes, so expired
writes could commit. With a correct clock, it makes no jump at all if either the command or the source runs on the previous release.

**Cause.** Only an upgraded first leader makes the jump, only if an upgraded command has asked for it, and it measures the lost time by its wall clock.

## The failed attempt

The command wrote the jump into the first state, and an upgraded source added it for a command of the previous release. The jump was the age of the surviving state plus
30 days. With a backup it was the age, at least to the backup's end, plus 2 minutes.

An independent tester of the fix found these on real processes, with correct clocks. The code before the fix passed all three.

| Regression | Cause |
|---|---|
| A lost write was `UNREFERENCED` after 33 s of a restore window of 150 s. `bucket restore` then referenced the freed location | A leader of version 3 counts the jump towards the window. The jump exceeded the lost span time by 2 minutes and by every outage |
| A completion that was repeated after seconds got `NO_SUCH_UPLOAD` | An upgraded leader stores the expiry without the jump, and a leader of version 3 compares it with the time after the jump |
| A second recovery, from an archive, took span time back by 27 s, and an expired PUT committed | The first jump included an outage, in which the archive's time had stopped |

A leader of version 3 misreads every jump, and the fix gave it one in every recovery. The first regression loses data in a permitted restore and needs no late request, so it is
worse than the bug.

| Option | Decision |
|---|---|
| A rule for each regression | Rejected: the lost span time is unknown. A shorter jump lets an expired write commit, and a longer one shortens the window |
| Start every recovered cell at version 4, which excludes the previous release | Rejected: it would [run on one disk](recovery-raises-protocol.md) until more nodes are upgraded, and a restore would wait for three upgraded racks |
| Make no jump before version 4 | Rejected: an expired write could then commit after every such recovery, also under an upgraded leader |
| Measure the lost time by the monotonic clocks of upgraded nodes | Rejected: the survivor lags because its rack was down, and that can be the only upgraded one |

## What remains

- `recovery-during-upgrade`: the symptom above. A command of the previous release can also run without any code of this release, which then can neither jump nor refuse.
  The third regression remains if the first recovery has an upgraded source, as it did before the attempt. A span that returns to a source which was down for over
  2 minutes is not covered either.
  An independent tester of upgrades showed it for `init --from-backup` too: onto nodes of which one or more ran the previous release, span time moved by -0.5 to -3.7 s
  in 5 of 5 runs. A fix there needs a jump in the first state, which a leader of version 3 can read. Both attempts did that.
- `upgrade-shortens-window`: the first regression remains if the source is upgraded and the previous release leads later, as it did before the attempt. By the code, that
  leader also shortens the 24 hours of a completion by the jump, which is the survivor's age plus 2 minutes.

**Tests.** `TestRecoveryDuringUpgrade` has the three regressions. Its expected failures for `recovery-during-upgrade` are the archive after an upgraded source, and
the previous release as the source, as the recovery command with an upgraded source, as the restore command, and as the nodes of a restored cell and of a restored region.
`TestKnownIssueRecoveryBeforeProtocolV4WithAWrongClock` shows the slow clock.
