# Failed deletions stopped the log of the next leader

**Case:** `failed-deletes-stall-log`.

**Found by** an independent tester of backups.

**Symptom.** The store answered each DELETE with 503 for 100 s, and accepted all other requests. After a restart of the
cell's leader, no segment was uploaded for 74 s, and `status` named no cause.

**Cause.** Each segment leaves a mark. A new leader lists all of them, and deleted them in turn on the goroutine that
uploads the log, at 0.7 s of retries each. Nothing reported the errors before the first expiry.

**Fix.** Another goroutine deletes the replaced marks. It stops at the first error, reports it as `backup_failing`, and
continues after the next mark. It starts once the log has been resumed, because only that step can write the name of a
replaced mark again.

**Rejected.** Stopping at the first error on the uploading goroutine. A deletion that hangs would still delay each
segment by a timeout.

**Cost.** A leader that stops can leave its last two marks. Readers merge all marks, and the next leader deletes them.

**Test.** `TestRefusedDeletionsDoNotDelayTheLogOfTheNextLeader`.
