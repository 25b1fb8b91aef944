# `cell recover` committed a write that a later leader had discarded

**Found by** an independent tester of the operator's tools, as a part of [a freed location](recover-commits-unreferenced.md).

**Symptom.** A leader logged a PUT that reached no follower, and stopped. Its successor served past the deadline without the key, and was then
destroyed with the other follower. After `cell recover` from the old leader, the key existed.

**Cause.** A recovery committed the survivor's whole log. The stored commit index lags, so the survivor's files are the same if the entry was acknowledged.

**Fix.** Other nodes now hold the evidence. If a member has stored no entry of a term after 100 ms, the leader writes the term and its first index to one
node per rack outside the cell, and retries with other nodes until the member has returned or been replaced. That entry is committed. A log with another term
at its index therefore has no committed entry from there on. Every recovery asks all nodes, inspects such a log again without those entries, and starts from
the rest. This includes archives, and followers of the old leader.

| Option | Decision |
|---|---|
| Discard the uncommitted entries whenever a later term is known | Rejected: those before its first index can be acknowledged. `TestRecoveryFromAFormerLeaderKeepsItsLastAcknowledgedWrite` covers them |
| Keep the record in the fences | Rejected: the loss of a rack would make every node rewrite and exchange them for a third of all cells |
| Read the backup's log | Not built: it is optional, and where it has the successor's entries, `cell restore` loses less than the survivor |
| Serve only after most nodes have the record | Rejected: a cell must elect and serve without any other node |

**What cannot be fixed** (`recovery-commits-failed-write`). Take two runs in which the leader logs a PUT and stops, and the other two voters can reach clients
but no further node until they are destroyed. In the first they have stored the entry, and a retry is acknowledged. In the second they have not, and serve past the deadline.
Every remaining disk is the same in both runs, so a recovery does the same in both. Keeping the entry commits an expired write in the second. Dropping it loses an acknowledged
write in the first, although it has survived. A refusal would have no remedy. The recovery keeps it. The same holds if every node with the record is lost or unreachable, or has
deleted it for 4,096 later ones.

**Cost.** An election that a member misses writes one small file on up to five nodes. The data directory has the new file `term-starts`.

**Tests.** `TestRecoveryFromAFormerLeaderOmitsTheWriteThatItsSuccessorDiscarded`, `TestRecoveryOfAnArchiveOmitsTheWriteThatASuccessorDiscarded`. The tests of
the flag for uncommitted writes, and that of a plan's time, now run without the record, because they need the entry to commit.
