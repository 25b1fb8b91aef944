# A bucket restore failed at an election instead of continuing

**Found** by one failure of `TestRestoresAgreeWithTheDataPlaneModel`. After a leader was paused, `bucket restore --confirm` exited 1
with "replica is not the leader".

**Cause** (from reading; the race was not reproduced). An attempt confirms its leadership before it reads the backup. Its errors
became `UNAVAILABLE` only if the term's context had ended, which can follow the replica's own error. The directing node does not
retry any other error.

**Fix.** The replica's errors for a lost leadership become `UNAVAILABLE` themselves. Attempts have one restore ID, so a retry is safe.

**Test:** `TestAttemptThatLosesTheLeadershipIsRetried` covers the conversion.
