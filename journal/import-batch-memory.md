# An import batch of millions of small versions

**Found by** an independent tester of limits and memory.

**Symptom.** One `ImportBatch` of 63 MB with 5 million versions took the leader past 1 GiB, and its retry the next leader.

**Cause.** Only the encoded size of a batch was limited. Its tables, version IDs and location claims take about 200 bytes per version.

**Fix.** A batch has at most 524,288 versions and parts, and `bucket import` ends one at half of that. Spilling to disk was rejected
because an import can already span any number of batches.

**Cost.** A caller with larger batches gets `INVALID_ARGUMENT`, and must split them. That includes an earlier `bucket import` whose
versions and parts average under 64 bytes.

**Test.** `TestBatchesOfSmallVersionsAreBoundedByTheirCount`.
