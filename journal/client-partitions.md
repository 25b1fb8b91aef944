# Calls that cross partitions

**Problem.** A listing, `GetBucketUsage` and `DeleteObjects` can need several partitions of a bucket. The client's map may be
stale, and partitions can split, merge or be lost during the call.

**Decision.** The map only suggests which partitions to call in parallel. A result is complete once the cells' own answers
cover all keys. The first attempt is an ordinary call, so an unsplit bucket pays for a few comparisons.

| Call | Method | Rejected |
|---|---|---|
| Listing | An empty page names the next partition. After two, the client probes 8 and then 128 partitions at a time for one entry each, and reads the page from the first that is not known to be empty. 100 empty partitions take five round trips: on three shared cores 6.2 ms at the median, 14 at the p99, and 20 for a new client | Full pages as probes waste up to 128 of them. Looking ahead to clear `is_truncated` would fail a page for a cell that it does not reach |
| Usage | The partitions' ranges must tile the bucket. A gap is fetched; an overlap, after a merge, starts the sum again | Trusting the map's boundaries counts a merged partition twice |
| `DeleteObjects` | Each partition gets the whole request under one request ID, at once if the map knows the split | Sending each only its entries costs fewer bytes, but one invalid entry would no longer reject the whole call |

A deletion whose partition is down returns that error for its entries, and succeeds for the others. Failing the whole call
would make one lost cell fail the keys of other cells. It waits for nine tenths of its timeout, so that a remote caller still
gets the result, and for 30 s at most: a later part could follow a merge that has forgotten an earlier part's result.
If any part's outcome is unknown, so is that of every failed entry, because a merge may have given that part any key.
