# Each front end's fetch cloned the routing map

**Found by** reading the code that hides the control backup from front ends.

**Cause.** `omitControlBackup` made a deep copy to clear one field. For 100,000 entries that took 10.9 ms and 200,000 allocations, four times the
cost of encoding the map, for each client that starts.

**Fix.** A shallow copy, which takes 2 µs. A cached second map would need invalidation, and one more for each chain of deltas. The fix has no cost.

**Test.** `TestOmitControlBackupCopiesNoEntryAndKeepsItsArgument` failed before.
