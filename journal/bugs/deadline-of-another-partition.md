# The manual's deadline failed every write to a later partition

**Case:** `documented-deadline-fails-after-split`. **Found by** an independent tester of the manual's procedures. After an outage of 40 s in the first partition's
cell, each write to another partition failed with `OUTCOME_UNKNOWN`, in a healthy region.

**Cause.** The recipe took `span_time` from a `GetBucket` without `key`, which is the first partition's. That time stays behind by the length of each outage.

**Fix.** The recipe and the Go example pass the key, whether or not the bucket is split yet. `DeleteObjects` gets `request_id` alone. The error names the remedy.

**Why not one time for the bucket.** A partition's time must not go back, and must advance without any other cell. The first partition could jump to the latest
time at each exchange, but a later one that has been down would then refuse the deadline as too far ahead, and a recovery gives one partition another history.
A `GetBucket` that asked all partitions would fail while any is down.

**Test.** `TestDocumentedDeadlinesWorkAfterAnOutageOfAnotherPartition`.
