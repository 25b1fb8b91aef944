# A restore read the log of discarded replicas

**Found by** an independent tester of recoveries under partitions.

**Symptom.** Two partitioned voters still reached the store after `cell recover`. A later `bucket restore` to a time in
that period exited 0 and emptied the bucket.

**Cause.** The old leader logged its time, so its chain covered the period. The new incarnation uploads nothing while
the old one does, and nothing stored when it began.

**Fix.** The first leader of an incarnation commits its start time, and writes it to `incarnations/` before it claims
the backup. A bucket restore refuses an earlier incarnation from that time on. For `backup verify`, `cell restore` and
`init --from-backup`, a last chain that runs past such a start is a named loss.

**Options.** Letting the new incarnation take the backup at once would let a recovered clone take it from its original.
Refusing every time of an earlier incarnation would end the restores from before a recovery.

**Cost.** One empty file per recovery. The period has no restorable time. Earlier releases recorded no start, so their
recoveries are read as before. A restore that reads another cell relies on the file alone, so it misses a recovery whose
replicas have never been able to write to the store.

**Test.** `TestRestoreDoesNotReadTheLogOfDiscardedReplicas`.
