# An import batch of millions of small versions

**Case:** `import-batch-memory`.

**Found by** an independent tester of limits and memory.

**Symptom.** One `ImportBatch` of 63 MB with 5 million versions took the leader past 1 GiB, and its retry the next leader.

**Cause.** Only the encoded size of a batch was limited. Its tables, version IDs and location claims take about 200 bytes per version.

**The first fix** refused a batch of over 524,288 versions and parts. That broke the rolling upgrade: `bucket import` of 2a452cb ends a batch
at 32 MiB, so it failed for versions that average under 64 bytes.

**The second fix** committed such a batch in steps. A refusal, a move or a change of leader then left the earlier steps, which broke the
promise that a batch commits all its segments or none. A review of the promises found that.

**Fix.** A batch is one log entry again, and its memory is proportional to its encoded size, which is at most 64 MiB.

| State | Before | Now |
|---|---|---|
| Tables | In memory until the commit | Written to the leader's disk at 16 MiB each, and pinned there until the batch ends |
| Version IDs of one key | A map and a list, about 100 bytes each | One buffer and a table of offsets: the ID and about 15 bytes |
| Location claims | 32 bytes, and a copy for their rows | Only the rows, about 17 bytes |
| The first segment of each bucket that needs a preparation | Kept with its decoded versions | Kept without them |
| The next segment | Always decoded ahead | Not beside one of over 65,536 versions and parts |

| Option | Verdict |
|---|---|
| Commit in steps, and undo them after a failure | Rejected: the next leader and a move's destination would have to undo them too, which needs a new stored format |
| Spill the IDs and claims too | Rejected: a version with both takes at least 14 bytes of the batch and about 36 here, so they stay below 170 MiB |
| **Write the tables early, and compact the rest** | Kept |

**Cost.** One more file and ingestion for each 16 MiB of a keyspace. No format changes.

| The leader's peak for 5 million versions, on real processes, one run each | In steps | Now |
|---|---|---|
| Segments of 5,000 versions | 325 MiB | 311 MiB |
| Segments of 500,000 versions | 693 MiB | 480 MiB |

**Tests.** `TestLargeBatchCommitsAllOrNothing`, `TestImportMemoryIsProportionalToTheBatchSize`, `TestPinnedTableIsKeptUntilItsLastUnpin`.
