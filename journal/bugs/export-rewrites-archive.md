# An export stored discarded writes in the archive

**Case:** `export-rewrites-archive`.

**Found by** an independent tester of recoveries.

**Symptom.** An archived leader had logged 530 PUTs that its successor discarded. After one
`cell export-archive --keep-uncommitted`, plain exports had them too, and `cell recover --from-archive` served their
`UNREFERENCED` locations.

**Cause.** The export applied the log to the archive's own store. A full memtable or an ingestion made that durable,
and an applied entry counts as committed. The test had one discarded write, which was never flushed.

**Fix.** The export applies the log to a temporary copy, `Store.WithScratchCopy`. The copy is in `store/scratch`, and
the next open deletes it if the command was killed. An archive that an earlier export has changed stays changed.

**Rejected.** An overlay in memory cannot read the tables that a move ingests.

**Cost.** One hard link for each table while the export runs. A file system without hard links needs room for a copy.

**Tests.** `TestExportOfAnArchiveOmitsTheWriteThatASuccessorDiscarded` now has 600 large writes.
`TestReplayInAScratchCopyLeavesTheStoreUnchanged` covers both kinds of ingestion.
