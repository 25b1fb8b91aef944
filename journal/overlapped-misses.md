# Listings that ran twice, and overlapped cache misses

**Problem.** With batching clients, one cell reached 1.09 times PostgreSQL's peak. The minimum is 1.2, and the target 2.

**Decision.** A follower's listing no longer depends on its bucket's counters, and batches prefetch their memory in short loops.
The ratio rose from 0.99 to 1.07 on an idle VM, and so **misses both.** Huge pages, fewer goroutines of the event loop, a smaller heap and separate tables for retry results were tried, and are not kept.

## Method

Two or three regions held the million objects of `make bench-postgresql`, and shared three reserved cores of a 32-core AMD EPYC VM whose
load average was 30 to 170. They took turns in five to nine rounds of 2 s under `perf`. Figures are µs of node CPU per call, summed over the rounds.
Unchanged functions differed by up to 8% between regions, so a change counts only if its own functions moved by more.

At its peak the node postpones compactions, and most ran between the rounds. They are in these profiles, but **not in the rate of a short run.**

## A third of the listings ran twice

LIST took 15% of the CPU, and the range cache served it although a follower has 11 writes per listing and the cache admits up to 8. Counters explained both:
followers repeated 36% of their evaluations of LIST, and 2.6% of GET.

A listing was meant to read the bucket record only for an empty page. But since [summaries are encoded directly](listing-cost.md), the list of objects that the
condition tested is always empty. So the result depended on the record, whose counters every write changes.

| Option | Weakness |
|---|---|
| Count the summaries, and skip the record | Since partitions, that read also refuses a listing while the record is being replaced |
| **Always read the record, and depend only on its header** | Chosen. A page of common prefixes has one more lookup |

A GET that misses the cache of names now does the same. The record had hidden any gap in a listing's other dependencies, so a random test now checks
that each mutation which changes an answer affects it. With fewer scans, a saturated follower also stops using the range cache.

## Prefetches overlap only in a short loop

[Earlier attempts](memtable.md) used ordinary loads, and gained nothing. Nor did a first version with prefetch instructions, which issued each one directly after hashing
its key: it took about 200 ns per instruction. A C program needed 354 ns per random load alone, 104 in groups of 4, and 31 in groups of 16.
The likely cause is that a prefetch stays in the reorder buffer until its address is translated, and that buffer spans few keys.
A `prefetch.Queue` therefore collects addresses first.

| Change | Functions | Before | After | Kept |
|---|---|---|---|---|
| A listing depends on the header | Followers' evaluations; apply | 11.1; 2.8 | 9.8; 2.2 | Yes |
| Rows, memtable slots and filter lines of a batch, each prefetched at once | Lookups with the prefetch | 4.5 | 4.1 | No |
| The same from a queue | | 4.7 | 3.5 | Yes |
| An apply prefetches from a queue, and skips keyspaces without cached rows | Apply | 1.95 | 1.43 | Yes |
| Retry results, calls and bucket records before their evaluation | Evaluation, whose lookups are also in the row above | 2.8 | 2.3 | Yes |
| Calls and responses before their completion | A follower's check and replies | 1.95 | 1.59 | Yes |
| A scan opens the blocks of all runs before it searches them, and searches the memtable's runs in turn | LIST | 4.7 | 4.9 | Only with the next row |
| That, with a prefetch of the first records of the memtable | LIST | 5.2 | 4.3, beside 0.93 times for unchanged functions | Yes |
| **All** | Everything; without flushes and compactions | 46.7; 39.9 | 36.5; 31.0 | |

Batches of under three calls prefetch nothing. With 128 independent clients, the changed functions fell from 17.2 to 16.1, and the median of six rounds
was 69.3 against 69.0 µs.

## Against PostgreSQL

6bfacdcb against 6627d02e, which adds only these changes, with `-objects 1000000 -clients 0 -rate 0`. **On an idle VM the minimum of 1.2 is still missed.**
Three alternating runs on an idle 32-core VM, each with two rounds of 5 s:

| | Before | After |
|---|---|---|
| **Ratio to PostgreSQL's rate** | 0.91, 0.99, 1.00 | **0.98, 1.17, 1.07** |
| First round, thousand calls/s | 110, 135, 131 | 100, 126, 123 |
| Second round | 83, 104, 92 | 80, 117, 89 |
| PostgreSQL, the mean of its rounds | 106, 121, 112 | 92, 104, 99 |
| LIST p99 in the first round, ms | 25.1, 21.0, 22.3 | 21.8, 19.7, 19.4 |

The cell's own rate did not rise there. The unchanged PostgreSQL was 13% slower in each run of the later build, so **the gain of 8% rests on it as a control** for the machine's speed.
The earlier figure of 1.09 had one round, which followed the independent clients.

One run each of three rounds of 7 s, on reserved cores of the busy VM, gave 1.07 before and 1.25 after: 84, 74 and 93 against 106, 70 and 95 thousand calls/s.

The second round is the slowest in all eight runs. In a run that logged them, it held the first compaction of L0, which rewrote 157 MB per replica.

## Not kept

| Change | Measured | Why not |
|---|---|---|
| Huge pages for all memory, by `MADV_COLLAPSE` | 45.0 against 49.7 without flushes, compactions and the collapse, which took 6.1 | A fresh huge page costs 5 ms on this VM, where its small pages cost 1.1. A collapse blocked its range for 2 to 18 ms, also after a huge page was touched and freed for it |
| `GOMAXPROCS=1` | 37.7 against 45.1, at 0.98 times the rate | A fifth of the cores stays idle, and a real node has its cores to itself |
| The loop adds no goroutine; at most one, after 3 ms | 32.7; 33.0 against 33.5, at 0.94 and 0.93 times the rate | No gain |
| `GOGC=100`, for a heap that stays in the caches | 45.8 against 45.1 | No gain |
| Retry results in tables of their own, if the memtable has 48 MiB | Compactions took 1.85 against 1.90 | Pebble still moved them to the last level. The [replay](write-cost.md) had promised a fifth |

**Wrong guess:** that Pebble's handoff of each block to its writing goroutine explains the scheduler's share. Under load it is 4.4% with and without a running flush or compaction, and 16% only in a node that does nothing else.

## What remains

Twice PostgreSQL's rate needs 46% less, and 1.2 times 11%. Compactions are the largest part that a redesign could remove. None of the leads below was built.

| Part, % of a saturated cell | Cause | Lead |
|---|---|---|
| Flushes and compactions, 14 | Three replicas each write 190 bytes per write, and rewrite them with the last level after every fourth flush | One replica compacts and ships its tables, which needs equal flush points |
| LIST, 12 | About 8 blocks at 3 dependent misses in Pebble's cache, 100 entries, and 1.7 for sorting the memtable | A block cache of our own, whose slots can be prefetched: at most 3 |
| GET and the lookups of writes, 14 | First touches of blocks take 5.5. They cannot overlap behind the locks of Pebble's cache | The same: at most 3 |
| Evaluation and apply, 11 | Flat | Fewer records, [at most 3 µs each](write-cost.md#not-changed-the-encoding) |
| Decoding, admission and replies, 13 | Flat. Allocation is a third of decoding | |
| Sockets, the log and the scheduler, 19 | Wake-ups between virtual CPUs, and the delivery of loopback segments within the send | |

None of this changes the bytes that a write takes on the disk. They remain about 6,000, [added up](write-cost.md) from a replay and the log, of which the log has 3,800.
The target of 4,000 needs [a wait between commits](log-journal.md#how-long-to-wait), which costs 70% of a PUT's p50.
