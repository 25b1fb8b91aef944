# A table that could not be opened was retried without a pause

**Found by** a developer's [search for panics](storage-crash-loop.md#search), with injected errors. It was not run on real processes.

**Symptom.** If opening a table or reading its size failed, or the file had become shorter while open, Pebble's statistics and compactions repeated the attempt at once. That
took a core and logged an error each time, while the replica counted as healthy.

**Cause.** Only an I/O error of a read failed the store, and only a failed store paused before it opened a table.

**Fix.** One function judges the errors of all three operations. An I/O error fails the store, and a truncated table is corruption. A lack of file descriptors is no
fault of the store, so it only delays the retry.

Pausing in Pebble's `BackgroundError` was rejected, because a flush calls it with the database's mutex held.

**Cost.** A call that finds no descriptor can fail 0.5 s later.

**Test.** `TestUnreadableTableIsNotRetriedWithoutAPause`.
