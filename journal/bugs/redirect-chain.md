# A key many moves away from a client's route was unreachable

**Found by** a preload that split a bucket 63 times, each time moving its tail to another cell. The importing client had confirmed the whole bucket in the first cell. It filled the
57th partition, and failed for two minutes on the 61st with `WRONG_CELL`.

**Cause.** A confirmed route outranks the routing map, and each cell redirects only to the cell to which it gave the key. From the third attempt, each redirect waited for a backoff
that grows to 100 ms. About 60 redirects used up a call's 5 s, and a failed call learns no route, so every repetition failed too.

**Fix.** A redirect with a higher epoch than the last is followed at once. Such redirects cannot form a loop. Preferring the map was rejected, because a wrong map must not break
a route that works. `TestClient_FollowsLongChainOfRedirects` fails without the fix.
