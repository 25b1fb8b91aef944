# Large entries in the journal of a move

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

**Cost.** Batches above 8 MiB no longer overlap.

**Tests.** `TestStreamBoundsTheBytesInFlight`, `TestLargeEntryIsJournaledInPartsAndCopiedAsAWhole`.
