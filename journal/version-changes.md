# One function changes every version

## Problem

Tagging and relocation wrote their rows directly. A PUT discarded a null version without `removeVersion`, a bucket restore called that twice, and an import
set the usage itself. A lock check or a change feed in any one of these would have missed the others. Each path also wrote between its reads, so a refusal
could have come after the first write, which an evaluator cannot undo.

## Decision

A caller finishes its reads, and passes all changes of one key to `applyVersionChanges`. A change concerns one version ID, and has the entry before, the entry
after and a cause. The function assigns the ID of a new write, and writes the rows, the garbage and the usage.

| Option, of which only the last was built | Reason |
|---|---|
| One call per changed entry | A PUT into a suspended bucket supersedes one version and replaces another. A refusal of the second would follow the write of the first |
| Entries by value | About 300 bytes per change would be copied |
| **One call with pointers to the caller's entries** | Kept |

A write over the null version is one change with both entries, since the ID stays. An import is one change without a key. The largest rewrite was the
restore, which had found each next step by reading its own writes, and now computes the key's final history first.

**Wrong guess.** I expected pointers to cost no allocation. Go's escape analysis does not distinguish fields, so the restored parts, which reach the store,
moved every caller's entries to the heap. The function now clones the parts.

## Checks

- **Same results.** 5,000 random sequences of requests, relocations and interrupted restores left byte-identical stores before and after, at protocol
  version 4. That comparison was run once, and is not in the repository. The only difference in the log is that a promotion no longer deletes a key that it then sets.
- **No other path.** The store of every fixture inspects the stack of each write to a version's keyspace. `test/structure` limits the files that may name such keys.
- **Nothing precedes it.** `TestVersionChangesPrecedeEveryOtherWrite`. A restore has written its own record by then, so a check can refuse one version of
  a step, but not the step.

## Cost

Four cores of a shared 32-core machine with a load average of 40 to 195, alternately. The noise exceeds most differences, so the first table gives the minimum
of 60 runs of 20,000 calls. It times `Evaluate` alone, on a store that drops its writes. All builds precede the table of methods.

| Nanoseconds (allocations) | Before, a0d6222f | With this and [the record kinds](record-kinds.md) | … and two reused buffers |
|---|---|---|---|
| PUT of a new key | 636 (2) | 667 (2) | 560 (1) |
| PUT over a version | 745 (2) | 888 (2) | 725 (1) |
| Versioned PUT | 774 (4) | 848 (4) | 746 (2) |
| DELETE | 595 (3) | 648 (3) | 621 (3) |
| Delete marker | 690 (6) | 807 (6) | 744 (4) |
| Tagging | 629 (5) | 683 (5) | 678 (5) |
| Relocation | 596 (3) | 652 (3) | 630 (3) |

The function costs 30 to 140 ns. Reusing the buffers of a PUT's attributes and of history keys offsets that for PUTs. The other writes remain 25 to 55 ns
slower, which is under 1% of a write with Pebble.

The package's benchmarks, five runs each, as minimum, median and maximum:

| Benchmark | Before | After | Allocations |
|---|---|---|---|
| `Calls/Get`, µs | 1.45, 1.64, 2.03 | 1.30, 1.54, 2.10 | 4, 4 |
| `Calls/GetAbsent`, µs | 2.20, 3.31, 5.16 | 1.93, 2.92, 5.32 | 6, 6 |
| `Calls/List100`, µs | 63, 82, 135 | 68, 83, 93 | 32, 32 |
| `Calls/Overwrite`, µs | 6.4, 8.0, 10.2 | 5.4, 7.1, 9.5 | 7, 6 |
| `Purge/1-per-key/oldest-first`, ms | 10.3, 14.1, 14.8 | 8.4, 12.3, 15.2 | 26,214, 26,244 |
| `Purge/1-per-key/newest-first`, ms | 9.6, 12.7, 16.7 | 10.1, 11.6, 14.5 | 26,216, 26,142 |
| `Purge/4-per-key/oldest-first`, ms | 9.7, 12.0, 13.3 | 7.6, 10.8, 12.2 | 16,123, 15,359 |
| `Purge/4-per-key/newest-first`, ms | 8.3, 13.1, 16.0 | 9.7, 11.5, 13.9 | 15,377, 14,615 |
| `Purge/1000-per-key/oldest-first`, ms | 6.2, 11.3, 13.0 | 7.3, 10.8, 11.5 | 10,121, 9,128 |
| `Purge/1000-per-key/newest-first`, ms | 6.9, 11.0, 17.2 | 6.9, 10.3, 12.5 | 9,138, 8,137 |
| `FetchGarbage/one-key`, ms | 1.4, 2.1, 4.4 | 1.5, 1.8, 2.3 | 7,084, 7,084 |
| `FetchGarbage/100-pages`, ms | 8.9, 10.3, 16.8 | 8.6, 13.1, 13.3 | 20,994, 20,990 |

The code of `FetchGarbage` did not change, so its rows show the noise.
