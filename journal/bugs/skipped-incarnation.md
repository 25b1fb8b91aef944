# A recovery in a copy of the region made some times unrestorable

**Found** by two testers of backups, and left as [a limit](drill-blocks-earlier-restores.md).

**Symptom.** A copy recovered a cell as incarnation 2, and wrote that start to the store. The original later skipped that number, by `cell restore` or after a failed
recovery. `bucket restore` then refused the times between the two starts for good.

**Cause.** The start looked like that of the original's own incarnation 2, lost in turn. The earlier entry called that impossible to tell, because the store is the same.
The region's fences differ, though: it starts no incarnation before most nodes have its fence.

**Fix.** A fence lists the cell's last 8 proposals, each with its time and the highest incarnation that was known then. A recovery writes them to the new state. A start
from before the proposal that covers its number is a copy's. A restore ignores it, and the leader deletes it once it has claimed the backup.

| Option | Verdict |
|---|---|
| The recovery deletes unknown starts itself | A recovery in the copy would delete those of the original |
| The fence has the exact start time | Nodes can keep the fence of a concurrent recovery that has failed. They now keep the earlier time, which bounds both |
| Ignore every start that the state has not inherited | An own incarnation that was lost would no longer end the history of a discarded majority |

**Cost.** About 200 bytes per recovered cell in the fences. A fence of cc5e1e73 has no proposal, so a start that it covers stays.

**Tests.** `TestRecoveryInACopyDoesNotDateASkippedIncarnation` and `TestRecoveryInACopyDoesNotDateALaterRestoreOfItsOriginal` were the expected failures. The fence that the
first injects now has its proposal.
