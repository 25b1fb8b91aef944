# Retained results that stopped other accounts

**Found by** independent testers of garbage and retries, of histories and of the request path.

| Symptom | Cause | Fix |
|---|---|---|
| After one move, the destination refused every account's writes for up to 10 minutes | Imported results exceeded the capacity, so no shard held fewer than remained free | A reserve of half the capacity. Moves fill at most half of it and then wait; a shard may hold a sixteenth of what remains |
| The same after two moves there and back | Each conversion rounds an expiry up, so the cell never recognized its own copy | Equal results share one entry of the table, which names the later page |
| 8,000 `DeleteObjects` retained 8 GB, which [no new leader could load](slow-task-election-loop.md) | The quota counted results, and these repeat every key | The keys are taken from the retry instead of stored, and a result counts once per 128 bytes |

Letting a move wait at the capacity itself was rejected: the bucket of a steady writer would never leave a cell for a busy one.

**Cost.** After a move, a leader's table can take 384 MiB instead of 256. A span that returns still writes its results again, and until
they expire a new leader reads the pages twice. A caller that adds delete markers with a request ID alone is limited to about 23,000 keys per
second. The encoding needs protocol version 4.

**Tests.** `TestImportBeyondTheCapacityLeavesRoomForOtherAccounts`, `TestRoundTripsOfASpanCountEachResultOnce`,
`TestQuotaBoundsTheBytesOfLargeResults`, `TestResultOfDeleteObjectsIsRetainedWithoutItsKeys`.
