# The results of one move stopped every account's writes

**Case:** `result-quota-one-move`.

**Found by** independent testers of garbage and retries, of histories and of the request path.

**Symptom.** After one move, the destination refused every account's writes for up to 10 minutes.

**Cause.** Imported results exceeded the capacity, so no shard held fewer than remained free.

**Fix.** A reserve of half the capacity. Moves fill at most half of it and then wait; a shard may hold a sixteenth of
what remains.

Letting a move wait at the capacity itself was rejected: the bucket of a steady writer would never leave a cell for a
busy one.

**Cost.** After a move, a leader's table can take 384 MiB instead of 256.

**Test.** `TestImportBeyondTheCapacityLeavesRoomForOtherAccounts`.
