# A repeated `init` did not report the losses of the interrupted one

**Found by** an independent tester of the operator's tools (`interrupted-init-hides-losses`).

**Symptom.** A node stopped while `init --from-backup` ran, so the command failed after it had created the region. Its repetition was refused,
because the region existed. Neither named the end of the backup, a damaged last segment or a half-restored bucket.

**Cause.** Only the response of the creating call had these, and the command printed it only once every cell served.

**Fix.** The first data node already stores the restore for a resumed call. That record now has the whole result, and a call for the same
backup returns it until a command acknowledges that it has printed it, or until the region is promoted.

Returning it without an acknowledgement was rejected: a drill on nodes that were not emptied would exit 0 with the data of the last drill.

**Cost.** Two methods, and one more call of at most 5 s at the end of the command. A command that is killed between that call and its exit has
printed the end of the backup, but not the other losses. The status still reports a half-restored bucket then.

**Tests.** `TestRepeatedInitNamesTheLossThatAnInterruptedOneHasNotPrinted`, `TestRepeatedRegionRestoreNamesAnUnfinishedBucketRestore`.
Both failed without `findUnacknowledgedRestore`. The first also failed without the command's acknowledgement, and the second if the record
omitted the unfinished restores.
