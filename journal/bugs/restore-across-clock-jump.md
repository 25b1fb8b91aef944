# A short clock jump ended a replay early

**Case:** J9.

**Found by** the developers, who had listed it as a limit.

**Symptom.** If a leader's clock jumped ahead and was corrected before a snapshot followed, a restore to any time that
the jump had passed returned the state at the jump.

**Cause.** A replay ended at the first entry with a later wall time.

**Fix.** Each entry also has the monotonic cell time, which shows whether the clock ran across the requested time or
jumped. After a jump, the restore searches the later log, and the interval before a snapshot for which the clock went
back. It takes the step with the smallest skip. A snapshot after every jump would not have helped existing backups, or
the times before that snapshot.

**Cost.** An election looks like a jump. A restore to a time without a leader reads the log since the snapshot twice.

**Test.** `TestRestoreIsExactAroundAShortClockJump`.
