# Large entries in the journal of a move

**Case:** `move-backlog-memory`.

**Found by** an independent tester of large requests and states.

**Symptom.** While a move waited, 50 `DeleteObjects` with 28 MB of effects each took the source's nodes to 1,285 to 1,903 MiB, with a budget
of 1 GiB. When it resumed, the destination's leader reached 1,842 MiB, and another account's PUTs took up to 3.7 s.

| Cause | Fix |
|---|---|
| The limit of 48 batches in flight assumed 256 KiB each | At most 16 MiB are in flight, or one batch |
| An entry's record was one value, of which each flush and compaction held about six copies (heap profile) | From protocol version 4, a record has parts of 256 KiB. A batch still ends only between entries |
| The leader kept the buffers of its largest entries, and copied each entry once more | Buffers above 4 MiB are handed over and not reused |

The limit in flight alone was not enough: the source still reached 1,811 MiB.

**Result.** In one run, the destination's leader reached 612 MiB, and the slowest PUT took 0.6 s. The source's nodes reached 1,031 to
1,172 MiB, which is still up to 15% above the budget. A move doubles each entry, here to 56 MB.

## Second attempt

A heap profile of the source's leader showed four live copies of an entry: the effects, the Raft library's clone, the log record and
Pebble's batch. The runtime's memory limit was twice that.

| Change | Peak of the source's nodes in MiB, one figure per run | Load average on 32 cores |
|---|---|---|
| Entries [travel in parts](large-entries.md), so no stream buffers a whole one | 990 | Not recorded |
| The effects grow by doubling; the log record and the batch are allocated once | 896, 962, 1,043; 1,167 | About 30 to 65; 95 |
| The limit's headroom follows the scanned heap, and is at least half of the live one | 966; 986, 1,134, 1,156 | 95; 115 |

The runs with 1,167 and 966 MiB ran side by side. The last change was not measured on a quiet machine. **The bug remained on an overloaded
machine,** by up to 13%. Those peaks were not profiled. The probable cause is the entries that the leader holds or reads for a lagging
follower. Waiting for that follower would let a minority slow the cell. What is left to try is a journal record that refers to the
entry's own writes, which halves the entry.

**Cost.** A heap of mostly buffers is collected up to twice as often once it nears the budget. Batches above 8 MiB no longer overlap.

## Third attempt

Overload was only half of the trigger. With all six nodes on two busy cores, the leader reached 797 MiB, because its block cache was half empty. After 400 MB
of other objects had been written and read, it reached 1,222 and 1,014 MiB on three such cores. Its heap then had up to 656 MiB, where its share is 288. The memory limit
rose with the live heap, and nothing gave way for it.

| Cause | Fix |
|---|---|
| The caches kept their share while the heap exceeded its own | Before the limit rises, the block cache shrinks by the excess, up to a third of `--cache-size`, and `malloc_trim` returns the pages. It grows again a minute after the last such need |
| Doubling left effects of 52 MB in a buffer of 107 MB | The journal reserves its space once |

With both, the source's highest node reached 828, 918 and 813 MiB in the same case. The leadership moved in two of those runs. The parts were not measured separately.

The record that refers to the entry's own writes was not built. As a reference by key, it would send later values, and the copy would pass through states that the source never had. As a
reference by offset, it is a new operation of the log and the backup. It would halve three of the five copies, and leave a heap that any other load can raise.

**Cost.** A node whose heap exceeds its share has fewer cached blocks, and loses its [prepared reserve](../storage-cpu.md#preparing-in-idle-time). The bound is still soft:
the cache follows within 2 s, and by no more than that third.

**Tests.** `TestCachesShrinkBeforeTheHeapExceedsItsShare`, `TestShrunkBlockCacheEvictsBlocksUntilItsCapacityIsRestored`, `TestRepeatedEffectsLeaveLittleUnusedCapacity`,
`TestStreamBoundsTheBytesInFlight`, `TestLargeEntryIsJournaledInPartsAndCopiedAsAWhole`,
`TestLargeEffectsAreNotCopiedRepeatedly`, `TestMemoryLimitAllowsLessHeadroomForBuffers`.
