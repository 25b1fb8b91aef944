# A stalled store hides an unfinished restore

**Found by** an independent tester of backups (`store-stall-hides-restore`, now `unreported-restore`). It is open, and no fix was tried.

**Symptom.** A cell lost its majority during a bucket restore, and the old store stalled for 2.3 s during `backup enable NEW_URL --confirm`. The region was then
`HEALTHY` with under 5,000 of the bucket's 200,000 objects, in 3 of 3 runs.

**Cause.** `inheritRestores` ignores a failed read of the holds, which has 2 s. It assumes that the retirement then fails too, but that has 10 s.

**Test.** `TestKnownIssueUnreadableHoldHidesAnUnfinishedRestore`.
