# A node with a stalled disk kept an old routing map

An independent tester of disk faults saw it once: the status of a node with a frozen file system said "HEALTHY: 2 of 2 cells serve" in a
region of 3 cells. It was reproduced in the map store alone.

**Cause.** One lock covered an update and its file write, so the first blocked write kept every later map out of memory.

**Fix.** Adoption and writes have separate locks. A call that adopts a map still returns only after the write, which stores the newest
map. The node reports an unsaved map as before, so it does not count toward the [map quorum](changes-without-a-map-quorum.md).

Writing in the background was rejected, because a joining node and a client rely on the file when the call returns.

**Cost.** None. A push to such a node still ends by its timeout.

**Test.** `TestStoreAdoptsMapsWhileAWriteIsStalled`.
