# An import batch of millions of small versions

**Found by** an independent tester of limits and memory.

**Symptom.** One `ImportBatch` of 63 MB with 5 million versions took the leader past 1 GiB, and its retry the next leader.

**Cause.** Only the encoded size of a batch was limited. Its tables, version IDs and location claims take about 200 bytes per version.

**The first fix** refused a batch of over 524,288 versions and parts. That broke the rolling upgrade: `bucket import` of 2a452cb ends a batch
at 32 MiB, so it failed for versions that average under 64 bytes.

**Fix.** The leader commits what it has received before a segment would exceed that count, and continues the same stream as a new batch. The
caller gets one merged result per bucket. The current `bucket import` still ends a batch at half of that count.

| Option | Verdict |
|---|---|
| Spill the tables to disk, and commit once | Rejected: the claims and one key's version IDs would need spilling too, and an import can already span any number of batches |
| **Commit in steps** | Kept |

**Cost.** Such a batch is not atomic: a refusal leaves its earlier steps, as it would leave earlier batches. An incomplete bucket stays hidden, and
every `bucket import` cancels it.

On real processes, the 5 million versions now import with a leader's peak of 325 MiB in segments of 5,000 versions, and 693 MiB in segments of
500,000 (one run each). The command of 2a452cb imported 1.5 million lines that have only a key.

**Test.** `TestBatchOfManySmallVersionsIsCommittedInBoundedSteps`.
