# CPU per write

> **Superseded in part:** the use of huge pages, by [storage-mechanisms](storage-mechanisms.md).

**Problem.** Once followers serve reads, all six cores of a cell limit its rate, and each write is paid three times. Applying,
flushing and compacting were 37% of the `standard` mix's CPU.

Unless a row says *idle*, figures come from a busy 32-core EPYC VM, and are exploratory. [tail-latency.md](tail-latency.md) has the gains of
buffered tables, prefetch hints and the deeper pipeline.

## Roofline

The limit is memory latency. A dependent load takes 200 ns in 16 MiB, and in 256 MiB 400 ns, or 250 to 290 ns with huge pages. A PUT
stores about 2.5 keys: the object, the bucket's counters, and often a garbage record. The counts of misses below are estimates.

| Part of a PUT | Misses | Replicas | µs at 200 ns | Share of the profile: leader; follower |
|---|---|---|---|---|
| Skip-list insertion, 12 misses per key | 30 | 3 | 18 | 14%; 26% |
| Flush, and compaction at 3 to 5 µs | | 3 | 9–15 | 8%; 41% |
| Reading the old version | 15 | 1 | 3 | 25% |
| Decoding, evaluation, retry result, reply | 20 | 1 | 4 | 31% |

That sums to 34 to 40 µs, and an idle machine measures 36 to 48. The two profiles are from different runs, and only the follower's
caught a large compaction. The write path is thus near the limit of a skip list under an LSM tree. The hardware's limit, with a hash
table as memtable, would be about 15 µs lower.

## Kept

| Change | Before | After |
|---|---|---|
| The leader evaluates while it writes to the store. PUT/s, four alternating pairs | 37,600, 37,700, 38,500, 34,800 | 43,700, 41,600, 41,100, 42,000 |
| Flush after 28 MiB instead of 12. µs per PUT on one core, three simultaneous pairs | 85.6, 96.5, 76.8 | 79.4, 90.2, 67.9 |
| The same, µs per `standard` call | 44.3, 43.4, 47.7 | 40.6, 48.5, 40.5 |
| Huge pages for memtables. `standard` calls/s, *idle*, two clusters | 110,000, 106,300, 120,900 | 131,400, 126,500, 135,300 |
| The same, PUT/s | 72,100, 65,600, 67,900 | 73,700, 69,600, 94,300 |
| The same, share of insertion at 90% GET | 19.4%, 18.6%, 18.2% | 16.1%, 12.7%, 15.9% |

Each has a cost. Concurrent evaluation raised the closed loop's p99 from 74–90 ms to 87–113 ms. A node with fewer than eleven replicas
replays more after a crash, within the same 128 MiB per node. A memtable's huge pages stall at their first touch, until Pebble reuses it;
the p99 at 95,000 calls/s was 11.5–17.2 ms without them and 13.4–16.6 ms with them.

## Rejected

- **Profile-guided optimization.** On the busy machine it seemed to add 13 to 39% to PUT. In six simultaneous pairs on an idle one, it
  changed `standard` by −3 to +3% and PUT by −15 to +14%. It does not remove cache misses, and a build takes five more CPU minutes.
- **Sorting each batch**, tried again: applying fell from 25.0–25.6% of the CPU to 22.9–25.5%. Sorting saves the upper levels of the
  skip list, which are cached anyway.
- **A write buffer ahead of Pebble**, not built. Inserting 6,000 writes at a time, sorted and without overwritten keys, might save a
  tenth of the `standard` mix. Each insertion would be one atomic batch of about 15 ms, and every iterator would have to merge the buffer.
- **Deferring only counters and garbage records**, not built. A flush that Pebble starts by itself would persist the applied index without them.

A later profile of the leader under PUT alone was flat: skip-list insertion 16%, reading the old version from tables 13%, system calls 10%, flushes and
compactions 8%, the row cache 10%. Prefetching cache lines for a whole batch might save 5%, of the 15% that 3x etcd needs, and was not built.
