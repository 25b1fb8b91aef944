# One wrong clock made complete backups look short

**Found** by a tester of backups, and left as a known issue.

**Symptom.** With one leader's clock over 16 s ahead, `backup verify` and `init --from-backup` reported a loss for every other cell. A slow clock did that for its own cell,
and a fast one hid that its own backup had stalled.

**Cause.** The ends of the cells' backups were compared by their leaders' clocks.

**Fix.** Each mark has the offset of its leader's clock from the median of the failure domains, which gossip already supplies. The comparison subtracts it.

| Option | Verdict |
|---|---|
| Compare with the median end | It hides the loss when most cells have stalled, and two cells have no median |
| The modification times of the blobs | A copy of the store has new ones, which would hide every loss |
| The corrected time of the upload | An old entry can be uploaded late |
| Correct the time of each entry | A restore to a time, and the detection of clock jumps, rely on the leader's clock |
| **The offset in the mark's name** | Chosen |

**Cost.** None for a correct clock, whose marks keep their names. An offset of 2 s or more is written from protocol version 6 on. If most domains are wrong, the others count as wrong.

**Test.** `TestOneWrongClockNeitherShortensNorLengthensABackup`.
