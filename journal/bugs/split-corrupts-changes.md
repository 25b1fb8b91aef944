# A split stores corrupt changes

**Case:** `split-corrupts-changes`. It came with [the fix of split-never-catches-feed](split-never-catches-feed.md), and was in no release.

**Found by** an independent tester of that fix.

**Symptom.** A bucket with a feed is split while one log entry has over 256 changes, or 32 KiB of them. A stored change is then overwritten by the start of
the previous chunk. Each `ReadChanges` quarantines the leader, until the cell is down.

**Cause.** The content of a new change lies in the writer's `valueBuffer` while the full chunk before it is written. The division of that chunk used the same buffer.
The model tests have no batch that fills a chunk, and the case of the feed has no reader.

**Fix.** The division has a buffer of its own.

**Test.** `TestChangesThatFillSeveralChunksDuringASplitKeepTheirContent`.
