# Each part of a `DeleteObjects` rescanned the results of the others

**Found by** the lead, from the CPU time of a random test with 64 partitions.

**Symptom.** The cost of one call grew with the cube of its partitions in a cell.

**Cause.** The parts share a request hash, and the index of retained results has an entry for each. A lookup scanned a page once per entry, although
one page holds all parts of a log entry. Each part also copied all entries of the request twice.

**Fix.** A lookup scans each page once, and a part shares the request's entries.

CPU time of one simulated cell, with one entry per partition. One run each; it depends on how many parts share a log entry:

| Partitions | Before: first call, repetition | After |
|---|---|---|
| 32 | 11, 24 ms | 4, 2 ms |
| 125 | 288, 497 ms | 21, 34 ms |
| 250 | 1,859, 4,658 ms | 29, 36 ms |
| 500 | 418, 487 ms | 318, 485 ms |

**What remains** is quadratic, and admission charges it: each part carries the whole request, and reads the results of the cell's other parts.
1,000 partitions were not run. With the largest keys, such a call sends 1 GB.

| Option | Why not |
|---|---|
| Send each part only its entries, under an ID of its own | It needs a generated ID. An invalid entry would no longer reject the whole call |
| Send only a part's entries, with the fingerprint of the whole | A retained result can cover entries of other parts after a split. It needs a new exchange in the protocol |

**Test.** `TestLookupReadsAPageOnceForAllPartitionsInIt`.
