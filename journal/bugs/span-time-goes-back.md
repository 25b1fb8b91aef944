# Span time that went back at a failover

**Cases:** `span-time-goes-back`, `late-commit`.

**Found by** three independent testers: of histories, of the request path and of the clients.

**Symptom.** `GetBucket` reported a time past a PUT's deadline, and a GET found no key. After a change of leader the time was up to 4 s
lower, and the delayed PUT committed.

**Cause.** `GetBucket` returned the leader's running clock, but the next leader starts from the last logged time.

**Fix.** `GetBucket` returns the time of the last applied entry. If that is over 20 ms old, it first commits an entry. Every mutation
with an earlier time is then applied too, which the running clock did not imply even without a failover.

| Option | Verdict |
|---|---|
| Return the logged time as it is | Rejected: in an idle cell, a deadline 1 s after it has usually passed |
| A new leader skips 4 s | Rejected: it would end the deadlines of the calls that a failover must not fail |
| **Log the time on demand** | Kept |

**Cost.** In a cell without writes, `GetBucket` takes one commit longer. Concurrent calls share the entry.

**Test.** `TestTimeOfGetBucketIsCurrentAndNeverGoesBack`.
