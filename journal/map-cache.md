# The map cache could stop a router

Independent testers of clients found two cases:

- After a restore on the same addresses, a restarted router failed every call until its `--map-cache` file was deleted.
- With the file's disk frozen, a router never learned of a new cell.

**Cause.** The client's map store was backed by the file. It trusted its content without asking an endpoint, and wrote it
on the only polling goroutine.

**Fix.** The store is in memory, and a separate goroutine copies it to the file. `New` asks the endpoints, and takes the
map of another region if no endpoint of the cached one answers in a second. So one reused address does not displace a
valid cache. A running client never changes its region.

**Cost.** `New` takes up to 1 s if it has a cache and its endpoints are down. `Close` waits up to 2 s for the disk.

**Tests.** `TestNew_ReplacesTheCachedMapOfAnotherRegion`, `TestClient_PollsAndClosesWhileItsCacheFileIsStalled`.
