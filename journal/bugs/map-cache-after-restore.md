# A cached map kept a router from a restored region

**Case:** `map-cache-after-restore`.

**Found by** independent testers of clients.

**Symptom.** After a restore on the same addresses, a restarted router failed every call until its `--map-cache` file
was deleted.

**Cause.** The client's map store was backed by the file. It trusted its content without asking an endpoint.

**Fix.** `New` asks the endpoints, and takes the map of another region if no endpoint of the cached one answers in a
second. So one reused address does not displace a valid cache. A running client never changes its region.

**Cost.** `New` takes up to 1 s if it has a cache and its endpoints are down.

**Test.** `TestNew_ReplacesTheCachedMapOfAnotherRegion`.
