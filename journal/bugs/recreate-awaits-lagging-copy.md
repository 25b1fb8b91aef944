# A replica that had missed a move returned freed locations

**Found by** an independent tester of the [check for undated copies](recreate-returns-freed.md), on real processes (`recreate-awaits-lagging-copy`).

**Symptom.** A follower missed a move, and its cell then lost the other voters. The destination delivered garbage, and was destroyed. Neither `cell recreate` of the destination nor
`cell recover` of the source needed the flag, and 10 keys referenced freed locations.

**Cause.** The recreation counted only moves and disputes as copies, and the follower had neither. The recovery accepted the old follower by its own cell's marks,
which omit what a later owner has released. By the code, the second mistake suffices if the destination is recovered from a recent survivor that lacks the span,
or if the source is restored from a backup that lacks the move.

**Fix.** A recreation also counts each complete copy of a span for which a map or a cell names the lost cell at a later epoch. The marks of a cell no longer
protect a state whose span can have moved, in `cell recover` and in a `cell restore` with a loss. Such a state needs the flag once it is too old.

| Option | Decision |
|---|---|
| Read the marks of every later owner | Rejected: the stored maps can lack an owner, and cell times of two cells are not comparable |
| Require the flag in each recovery that leaves a span to another cell's copy | Rejected: a prompt recovery of both cells would need it |

**Cost.** An old state that missed a move needs the flag, even if the new owner serves the span.

**Tests.** `TestReplicaThatMissedAMoveReplacesALostCell`, `TestOldSurvivorThatMissedAMoveNeedsTheFlag`, `TestOldBackupThatMissedAMoveHasARisk`.
