# The quota of retained results ignored their size

**Cases:** `retained-results-stop-cell`, `election-loop`.

**Found by** independent testers of garbage and retries, of histories and of the request path.

**Symptom.** 8,000 `DeleteObjects` retained 8 GB, which [no new leader could load](slow-task-election-loop.md).

**Cause.** The quota counted results, and these repeat every key.

**Fix.** The keys are taken from the retry instead of stored, and a result counts once per 128 bytes.

**Cost.** A caller that adds delete markers with a request ID alone is limited to about 23,000 keys per second. The
encoding needs protocol version 4.

**Tests.** `TestQuotaBoundsTheBytesOfLargeResults`, `TestResultOfDeleteObjectsIsRetainedWithoutItsKeys`.
