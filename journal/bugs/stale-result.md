# An expired result that answered a new request

**Case:** `stale-result`.

**Found by** an independent tester of garbage and retries.

**Symptom.** A bucket moved away, its old cell was down for 35 s, and the bucket returned. A request ID had expired and been used again
meanwhile. The retry of that second, committed PUT was rejected as a reuse. With equal fields it would have got the old success.

**Cause.** A result expired by the time of the cell that stored it, and a cell keeps the results of a span that has left. An outage of a
move's destination had the same effect without any return.

**Fix.** A result carries its expiry in the time of its span, without that time's jumps, and a lookup ignores it afterwards wherever it is
stored. The lookup also compares all results of a request ID, and no longer stops at the first.

Deleting a span's results when it leaves was rejected: pages mix spans, so it would rewrite up to 1 GB through the log, and it misses the
outage of a destination.

**Cost.** 8 bytes per result, from protocol version 4.

**Test.** `TestResultExpiresByTheTimeOfItsSpan`.
