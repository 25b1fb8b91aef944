# A merge on slow disks makes writes time out

**Case:** `merge-on-slow-disks`.

**Found by** the developers, in a run of `verify`.

**Symptom.** Two partitions merge while each sync takes 1 s, and writes to one of them time out: in 10 of 12 simulated runs.

**Cause.** The merged partition takes the later of the two span times, and so one side gets another clock. A write that was queued behind the merge took a commit
for its refusal, and another for its retry.

**Fix.** The leader predicts the merged record when it proposes the merge, as it does for an activation. From then on it refuses an attempt with the old clock at once,
without a commit, and the retry is evaluated behind the merge. It predicts nothing while a partition has unfinished work that would refuse the merge.
A wrong prediction costs a write one more refusal.

**Rejected:** accepting the old clock after the merge. The jump of the span time can pass the write's commit deadline, so it fails for sides that are seconds apart.

**Test.** `TestMergeOnSlowDisksFailsNoWrite`, the former expected failure, passed 12 of 12 runs.

**Overlapping merges.** The first version held one prediction per cell. An independent tester of moves ran four merges at once, and 5 to 24 PUTs timed out in each of 4 runs. Each merge now has its own.
`TestConcurrentMergesOnSlowDisksFailNoWrite` passed 60 of 60 runs. It first lets the balancer finish, because a transfer of the leadership on such disks failed writes by itself in 7 of 24.
