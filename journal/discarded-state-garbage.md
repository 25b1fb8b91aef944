# A restore to a discarded state referenced freed locations

**Found by** an independent tester of backups (`restore-freed-after-recover`).

**Symptom.** Objects were deleted and brought back by `bucket restore`. A recovery lost that restore. The recovered cell delivered the locations,
and a second restore, to a time after the first, referenced them.

**Cause.** The restore window protects a state from garbage that is recorded after it. A discarded state can instead reference a location whose
only surviving record is older.

**Fix.** The recovery stores its time in the cell's settings, and the cell delivers nothing until the window has passed it. Refusing the restore
was rejected, because it is the way to get back what the recovery lost.

**Still open.** A bucket that moves to another cell within that window leaves the hold behind.

**Cost.** A recovered cell's garbage is delayed by up to one window. **Test:** `TestGarbageIsWithheldWhileADiscardedStateIsRestorable`.
