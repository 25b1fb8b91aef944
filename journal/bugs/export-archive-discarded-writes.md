# The export of an archive had writes that a later leader had discarded

**Case:** `export-archive-discarded-writes`.

**Found by** an independent tester of the core.

**Symptom.** A PUT timed out at a leader without a majority, and its successor discarded it. The cell was then lost, and
the former leader returned and was archived. `cell export-archive` had the failed PUT, whose location was freed, in
place of the acknowledged version. `cell recover --from-archive` omitted it.

**Cause.** The export applied the whole log. A recovery cuts the log at the term starts that other nodes have stored.

**Fix.** Both apply the log through `applyKeptEntries`. If the log has writes to buckets above its commit index, the
export gets the term starts through the new call `ListTermStarts`, which asks the nodes as a recovery does. It is
refused unless most nodes of the archive's region answer. Without the region, no file shows whether such a write was
acknowledged or discarded, so the operator must choose `--keep-uncommitted`.

**Rejected.**

- Ending at the commit index. A replica stores that index late, so the export would lack acknowledged writes.
- Copying the term starts into the archive. Their nodes can be down at that moment, and existing archives have none.

**Cost.** Such an export needs a running region and the operator role, and each is audited. If no reachable node has the
record, it has the failed write, as a recovery does: that is `recovery-commits-failed-write`.

**Test.** `TestExportOfAnArchiveOmitsTheWriteThatASuccessorDiscarded`.
