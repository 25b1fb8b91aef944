# A stalled cache file blocked the updates of the routing map

**Found by** independent testers of clients.

**Symptom.** With the disk of its `--map-cache` file frozen, a router never learned of a new cell.

**Cause.** The client's map store was backed by the file, and wrote it on the only polling goroutine.

**Fix.** The store is in memory, and a separate goroutine copies it to the file.

**Cost.** `Close` waits up to 2 s for the disk.

**Test.** `TestClient_PollsAndClosesWhileItsCacheFileIsStalled`.
