# A malformed table ended every start of its node

**Case:** J18.

**Found by** a developer who searched for the inputs that can end the process from within Pebble. [Earlier work](../storage-cpu.md#panics-on-pebbles-goroutines)
had only injected panics.

## Search

A store opened three times, with flushes, range deletions, compactions and scans. Each fault began at each operation in turn, once and then for good.

| Fault | Operations | Result |
|---|---|---|
| `EIO` from any file operation | 648 | No panic, but [retries without a pause](unreadable-table-retries.md) |
| A read returns a flipped bit, zeros or the end of the file; a file is missing | 235; 34 | No panic. The checksums catch the damage, and the end of the file caused the same retries |
| Three flipped bits under a valid checksum, as bad memory in the writer can leave them | 235, repeatedly | Panics and memory faults in Pebble's decoders: in compactions, on the goroutine of table statistics, and on our own goroutines |

Of Pebble's hooks we own the file system, the logger, the event listener, the span policy and the compaction scheduler. None of them raised a panic, and the file system
and the scheduler already recover. The comparer and the merger are Pebble's defaults, and there is no property collector.

## The loop

**Symptom.** With one such byte in the index block of one table, a real node exited 64 times in 20 s, at each start.

**Cause.** The crash log recognized only a `panic:` on the goroutine of a flush or compaction, or on its child. It missed a memory fault, which Go reports
without that line, and every other goroutine. Two of those read tables at each start: the replica's own, and Pebble's for statistics.

**Fix.** Opening a store sets a profiler label, which later goroutines inherit, and `tracebacklabels` makes the runtime print it. Any fatal error counts if its stack
is within Pebble. The event loop is shared, so it clears the label. In the search, about 70% of the crashes named no store before, and none of 433 after. The real
node exits once, and its replica is rebuilt. With an intact table it does not exit.

| Rejected option | Reason |
|---|---|
| Abort the panic with `runtime.Goexit` from a hook | Pebble's deferred calls reach no hook of ours, and its mutex and job counts would stay wrong |
| Decode each block in the file system before Pebble does | It doubles the decoding of every read, and memory faults in `unsafe` code would remain |
| `DisableTableStats` | Pebble needs the statistics to drop deleted tables, and compactions decode the same blocks |
| Keep a store closed after its first crash | If its cell has no leader to rebuild it, it may be needed for the majority. It thus gets one more attempt |

**Cost.** One allocation per flush and compaction. In a CPU profile, their samples have the store's label instead of Pebble's.

**What remains** is `storage-panic`: the first crash, and a second if the cell cannot rebuild the replica within the 8 s of its quarantine. A memory fault
in a call on the event loop names no store, and neither does a crash while the disk refuses the report. Neither was seen on real processes.

**Tests.** `TestStoreWhoseJobEndedTheProcessFailsToOpenOnce` (`memory_fault`, `statistics`), `TestPanicOutsidePebbleIsAttributedToNoStore`.
