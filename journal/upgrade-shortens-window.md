# A recovery during an upgrade shortened the restore window

This bug is fixed for a first recovery or restore of a cell whose spans have not moved and whose backup is readable.

**Found by** an independent tester of [a failed fix](recovery-during-upgrade.md). It also occurred without that fix.

**Symptom.** An upgraded node recovered a cell of protocol version 3, and the previous release then led it. With a restore window of 40 s, a lost write was
`UNREFERENCED` after 11 s, and `bucket restore` brought back its location.

**Cause.** A leader of version 3 calls a location unreferenced once span time is one window past its deadline, and counts a jump as elapsed time. The jump was the age
of the surviving state plus 2 minutes. That exceeds the lost span time by the margin and by each outage in that age.

**Fix.** The first attempt had concluded that every jump is too short or too long. But only writes in the backup can be restored, and the backup's last entry has both a cell
time and a wall time. The command now continues span time as if the cell had run since that entry, or since the surviving state if that is later.

- Span time never runs faster than the wall clock, so no lost entry had a later time, and a passed deadline stays passed.
- No restorable write looks older than it is, so a leader of either release keeps the whole window.

The command writes the jump into the first state, so a source or a restored replica of the previous release has it too. In the same run the write is now `UNREFERENCED`
after 46 s, and the restore is refused as outside the window.

Before version 4, a completion also stores its expiry with the jumps, as a leader of version 3 compares it.

**Cost.**

- A recovery before version 4 reads the last segment, and waits up to 5 s for a store that does not answer.
- Such a cell loses the margin of 2 minutes for a slow clock, and tolerates an error only as long as its downtime. A location is freed one window after its
  deadline, so a late write references a freed one only if the error exceeds the window.
- Garbage that the previous release writes afterwards is delivered later by the jump, now also if that release ran the source.

| Option | Decision |
|---|---|
| Refuse the restore by what was released | Not built: `ResolveLocation` records nothing, and the previous release also runs restores |
| Keep the previous release from leading | Not built: it must lead when the only upgraded replica is down |
| Lengthen the cell's window by the jump | Not built: that release permits restores by the same setting, so both ends move |
| Pause the cell's garbage until version 4 | Not built: that release would spread the pause to the region, or end it with any update |

## What remains

The first upgraded leader still makes the longer jump if the command cannot bound the lost time: a span can have moved, a later incarnation can have jumped, or
the backup is unreadable. The survivor then looks the same whether its cell ran or was down since. A leader of version 3 decides both deadlines and the window by one
number, so a jump that is long enough for the first history is too long for the second. A fast clock lengthens the jump too.

**Tests.** In `TestRecoveryDuringUpgrade`, `previous leader keeps the restore window` and the three that skip the lost time failed without the fix, and
`archive shortens restore window` is the expected failure. Also `TestFirstLeaderAddsNoJumpToTheSkippedLostTime`, `TestCompletionOutlastsAnEarlierJumpBeforeProtocolV4`.
