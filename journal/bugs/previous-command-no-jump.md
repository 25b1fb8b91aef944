# A command of the previous release recovered an upgraded cell without a jump

**Found by** the developers, while they wrote an expected failure for [recoveries during an upgrade](recovery-during-upgrade.md).

**Symptom.** A cell of protocol version 4 was recovered through a node of the previous release. Its span time advanced by 34 ms instead of decades, so an expired
write could commit.

**Cause.** The first leader makes the jump only if the first state has the recovery key, which only an upgraded command wrote.

**Fix.** The source adds the key if the new incarnation has version 4.

**Cost.** None.

| Option | Decision |
|---|---|
| Add the key before version 4 too | Rejected: a leader of version 3 can follow there, and [misreads the jump](upgrade-shortens-window.md) |
| Refuse the command | Rejected: the control nodes can be the last to be upgraded, and the source has all that the jump needs |

**Test.** `previous command resumes an upgraded cell` in `TestRecoveryDuringUpgrade`.
