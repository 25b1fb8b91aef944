# A neighbor's follower reads were charged to an account

**Case:** `follower-read-debt`.

**Found by** independent testers of histories, limits and clients.

**Symptom.** An account at a tenth of its limit was refused beside a busy neighbor.

**Cause.** One count of follower reads per cell was charged to the next reader.

**Fix.** The client also counts them per bucket, and only that count is charged.

**Cost.** See [rate-limit-follower-reads](rate-limit-follower-reads.md), which also has the faults of this fix.

**Test.** `TestClient_ChargesFollowerReadsToTheirOwnBucket`.
