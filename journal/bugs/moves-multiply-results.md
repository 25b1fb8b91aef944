# Each move back to a cell stored its retry results again

**Case:** `moves-multiply-results`. **Found by** an independent tester of the request path. After 20 moves of a bucket with 500,000 results, a failover took
6.8 s instead of 0.09, and failed another account's PUT.

**Cause.** A source keeps its pages. Each import rounded the expiry up to the end of a slot, so a result that returned needed a later page than its copy had.
A new leader reads every copy.

**Fix.** An import takes the expiry from the result's own date, as a lookup does, so no rounding accumulates. That alone is not enough: a span's time falls
behind by the delay of each move's last batch, which puts a share of the results into the next slot. A page therefore outlasts its results by 1/64 of their
lifetime, which is 9 s for 10 minutes. A lookup still ends at the date. The same case now has a failover of 0.10 s.

Splits and merges copy no result. Their moves do, and use the same import.

| Option | Decision |
|---|---|
| Delete the older copy | Not built. Its page also holds other buckets' results, so a small bucket's move could rewrite all of the cell's |
| Accept a copy that expires a little too early | The error accumulates, and a retry could then execute again |
| Count each copy in the quota | It would bring back [result-quota-round-trip](result-quota-round-trip.md) |

**What remains.** A span that returns after its time has stood still for over 9 s needs one further copy. So do, at each return, the results of another
partition of the bucket whose time is ahead by more than that, until the copies have made up the difference or expire.

**Cost.** A cell holds results 1.6% longer, so the limit for callers that set only `request_id` falls from 7,000 to 6,900 writes per second.

**Tests.** `TestMovesBackAndForthStoreEachResultOnce` and `TestSpanThatReturnsAfterAnOutageKeepsItsResultsForLonger`.
