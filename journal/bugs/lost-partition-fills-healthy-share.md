# Deletions that waited for a lost partition used up a healthy cell's share of a router

**Case:** `lost-partition-fills-healthy-share`. **Found by** an independent tester of split buckets. Other accounts' batches to the healthy cell failed with `OVERLOADED`.

**Cause.** A request counted for the cell of its first key until it ended, although that cell had answered.

**Fix.** Every 250 ms, a `DeleteObjects` moves its share to the cell of its oldest waiting part whose share has room. If none has, the waiting parts are canceled, and their entries get
an error. Moving it unconditionally was rejected: only the healthy share is checked on arrival, so the lost cell's could take the whole budget. Counting it for all its cells
on arrival would refuse the healthy partitions' entries too.

**Cost.** One goroutine for each such call in a router. A listing or a sum of usage still counts for its first cell, but has a few hundred bytes instead of 200,000.

**Test.** `TestClient_CountsASplitDeletionForTheCellThatItWaitsFor`.
