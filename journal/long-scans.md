# Long scans and the cell's other accounts

## Problem

Three calls did work without a bound, on goroutines that every account of the cell waits for.

| Call | Work |
|---|---|
| `ResolveLocation` | Scanned all garbage of the bucket |
| LIST after a mass deletion | Stepped over every tombstone, inside one call to Pebble |
| The deletion of a key's latest version after a purge | The same, while holding up the evaluation of all mutations |

## Decisions

Rejected options were compared on paper.

- **Garbage is indexed by key** ([location-reuse](location-reuse.md)), so `ResolveLocation` reads only what its key holds.
  A cursor would have needed a change in every collector.
- **A read stops after 4,096 keys, and starts again in a queue** that gives each account one goroutine. Returning a
  truncated, empty page is simpler, but S3's first listing API cannot resume from one. Pebble has no limit on steps: its
  limit on keys needs to know where the tombstones end. `SkipPoint` is the only code it calls for a deleted key, so that
  callback counts, and leaves by a panic that the iterator recovers.
- **A deletion of versions first scans with the same limit.** If it reaches the limit, it lists the key's newest
  sequences in that queue, and is evaluated again with lookups. A count of versions in the latest entry would change
  the stored format, and would not help if the oldest version survives.

## Measurements

`go test ./test/interfaces -run '^$' -bench NeighborOfLongScans -benchtime 1x`, on an idle 32-core EPYC virtual machine: one
cell, three nodes with four cores each, TLS. Another account sends 1,000 GETs and 1,000 PUTs per second. The floods are closed
loops for 5 s, after the deletion of 3 million keys. Commits 9171e97 and 526514a ran alternately, three times each.
Times are in milliseconds: median, then range.

| Disturbance | Measure | Before | After |
|---|---|---|---|
| None | GET p99 | 0.86 (0.82 to 0.97) | 0.88 (0.76 to 0.91) |
| None | PUT p99 | 2.0 (1.9 to 2.1) | 1.9 (1.7 to 2.0) |
| 32 LISTs | GET p99 | 368 (304 to 607) | 2.8 (1.6 to 2.8) |
| 32 LISTs | PUT p99 | 31 (29 to 67) | 4.6 (4.1 to 6.3) |
| 256 `ResolveLocation` | GET p99 | 959 (611 to 1,478) | 4.3 (3.9 to 5.8) |
| 256 `ResolveLocation` | PUT p99 | 978 (898 to 1,320) | 5.4 (5.3 to 6.7) |
| Purge of a million versions | GET p99 | 4.5 (4.5 to 6.0) | 5.2 (5.0 to 5.5) |
| Purge of a million versions | PUT p99 | 13 (13 to 16) | 17 (16 to 18) |
| Purge of a million versions | Slowest PUT | 70 (49 to 74) | 26 (21 to 33) |

The target of twice the usual p99 is missed in all three cases. The floods now complete 52,000 LISTs or 27,000 resolutions
per second (before: 32,000 and 27), so what remains is probably the cost of sharing a saturated leader.

The purge lost its longest stall, but its p99 got worse. The guess that the tombstone scan set the p99 was wrong: it happens
once. Each batch of 1,000 deletions is one log entry, and a profile of `BenchmarkPurge` gives it about 5 ms of prefetching,
1.5 ms of evaluation and 2 ms of applying. The garbage index doubles the keys of that entry, and the purge takes 12.8 s
instead of 8.7 s. Splitting a batch over several entries should shorten the wait, but a batch is promised to be one step.

| `BenchmarkCalls`, same runs | Before | After |
|---|---|---|
| Overwrite with the same location, which writes no garbage now | 3.9 µs (3.8 to 4.8) | 3.9 µs (3.9 to 3.9) |
| LIST of 100, which now returns `write_id` | 38 µs (37 to 44) | 46 µs (42 to 57) |

Unlike a node, that benchmark does not reuse page buffers, and the larger page costs it one more growth of 16 KiB.
