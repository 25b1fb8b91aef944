# A recovery during an upgrade shortens the restore window

This bug is open. A fix was built, caused three regressions, and was undone.

**Found by** an independent tester of [an earlier failed fix](recovery-during-upgrade.md). It also occurred without that fix.

**Symptom.** An upgraded node recovered a cell of protocol version 3, and the previous release then led it. With a restore window of 40 s, a lost write was
`UNREFERENCED` after 11 s, and `bucket restore` brought back its location.

**Cause.** A leader of version 3 calls a location unreferenced once span time is one window past its deadline, and counts a jump as elapsed time. The jump is the age
of the surviving state plus 2 minutes. That leader also counts it towards the 24 hours of a completion.

## The failed attempt

The command read the last entry of the backup, and continued span time as if the cell had run since that entry, with no margin. It wrote this jump into the first state, so
a source or a restored replica of the previous release had it too. Completions stored their expiry with the earlier jumps. The run above then passed.

An independent tester of upgrades found these on real processes:

| Regression | With the attempt | Without | Cause |
|---|---|---|---|
| A source of the previous release lagged by 25 s, with a window of 40 s and correct clocks. A lost write was `UNREFERENCED` 17 s after the recovery, and a restore to 19 s ago returned its location | 4 of 4 runs | 0 | The attempt took a write to be restorable for one window after the write. It is in every state up to the backup's end, so the window starts there. The jump aged it by the source's lag |
| The command's clock was 60 s slow, and an upgraded source lagged by 8 s. Span time moved by -8 s | 2 of 2 | 0 of 2: +125 s | The jump had no margin |
| The command's clock was 25 hours fast. A completion that was repeated after 12 s was refused | 2 of 2 | 0 of 2 | A source of the previous release now had a jump, which aged the earlier completions |

The first regression loses data in a plain first recovery, without a flag or a warning. It also occurred with an upgraded source, which the attempt was meant to fix.

**Why no size of the jump works.** Let the source lag by L. Deadlines up to L after its last entry have passed, so the jump must be at least L. A lost write can have its
deadline just after that entry and be restorable for a whole window after the loss, so under a leader of version 3 the jump must not exceed the downtime. That leader
decides both by one number, and L can exceed the downtime.

| Option | Decision |
|---|---|
| Refuse the restore by what was released | Not built: `ResolveLocation` records nothing, and the previous release also runs restores |
| Keep the previous release from leading | Not built: it must lead when the only upgraded replica is down |
| Lengthen the cell's window by the jump | Not built: that release permits restores by the same setting, so both ends move |
| Pause the cell's garbage until version 4 | Not built: that release would spread the pause to the region, or end it with any update |

**Tests.** In `TestRecoveryDuringUpgrade`, `lagging source keeps the restore window` failed with the attempt. The expected failures are `jump shortens restore window`,
`jump of a restore shortens restore window`, and `TestKnownIssueJumpExpiresACompletionBeforeProtocolV4`.
