# A span that returned counted its results again

**Case:** `result-quota-round-trip`.

**Found by** independent testers of garbage and retries, of histories and of the request path.

**Symptom.** After two moves there and back, the destination refused every account's writes, as
[after one move](result-quota-one-move.md).

**Cause.** Each conversion rounds an expiry up, so the cell never recognized its own copy.

**Fix.** Equal results share one entry of the table, which names the later page.

**Cost.** A span that returns still writes its results again, and until they expire a new leader reads the pages twice.

**Test.** `TestRoundTripsOfASpanCountEachResultOnce`.
