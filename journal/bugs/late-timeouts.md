# Calls ended after their timeout

**Case:** J35.

**Found by** an independent checker of histories, whose flooding client had 269 calls end up to 0.53 s late ([history-checking](../history-checking.md)).
That run cannot be repeated, so which of the two causes below it had is unknown.

**Method.** See [capacity-limits](capacity-limits.md#attempts-on-pinned-cores). One client called one cell with a timeout of 1 s.

| Case | Latest end after the timeout |
|---|---|
| Overloaded nodes, 50,000 or 100,000 calls/s; the client has four cores | No call reached it |
| Paused nodes, 20,000 calls/s | 25 ms |
| Paused nodes, 100,000 calls/s, alternating with the next row | 177, 137, 154 ms |
| The same after the fix | 19, 21, 17 ms |
| Before the fix, the client shares one core with 7 or 31 busy processes | 97 ms; 1.9 s |

The resolution of timeouts is 10 ms. A process that does not get the CPU cannot end a call, so the last row is no defect.

**Cause.** Removing a call from its account's queue searched that from the front. When a connection fails, its 2,048 calls return to the end of a queue of
up to 57,000, and are the next to expire. That blocked the goroutine which drives the timeouts, hedges and probes of all cells. Mixed timeouts and cancellations
took the same path.

**Fix.** Each queued item has an increasing handle. A removal finds it by binary search and leaves a mark, and the queue is compacted once half of it is marks.

One pass per tick for all expired calls would not cover cancellations. A linked list would allocate for each call.

**Cost.** 16 bytes per queued call.

**Test.** `TestQueue_RemovesLateItemsWithoutAScan` removed 3,080 of a million items in 30 s before.
