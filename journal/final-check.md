# A second independent check of the promises

## Problem

The [first check](promise-check.md) predates partitions, zones, the change feed, Object Lock and bucket replication. Those had been
tested only by their authors. The reproductions of earlier bugs had not run since the commands changed.

## Method

The design's promises and invariants and the manual were divided into 67 items. The recorder and the checkers share no code with
`cellindex verify`, use only the Go client, the router and the command line, and are not in the repository. They extend an earlier
model of every bucket method. An item passes only if the run has evidence for it, and no phase that it needs was skipped or aborted.

A run takes 7 minutes. The region has 9 data nodes and 3 control nodes in 6 racks and 3 zones, with 6 cells, TLS, a backup with a
window of 90 s, and a grace period of 2 s. A second region holds the standbys. Each node is an unchanged program behind a TCP proxy,
which cuts links. The data is in memory, and 14 cores were shared with other work. Three Go clients (plain, with a zone, with
follower reads) and a router (gRPC and JSON) carry about 2,000 calls/s.

| Phase, in order | What happens | Required |
|---|---|---|
| Upgrade | From 6d4c551 in waves, which add the zones. A node is killed midway. The old router carries the load | No failed call |
| Moves | Moves, splits and merges | No failed call at a timeout of 5 s |
| Lost cell | All nodes of one cell are killed | Only its keys fail, and some do |
| Guard | Unsafe requests; a reserved zone stops | Exit code 3; no failed call |
| Minority | A node, a rack and a zone are each killed, paused and cut off for 6.5 s. Then one-way links, a slow node, a wiped and a reverted disk. Moves, splits and merges continue | No failed call |
| Restart | Every process is killed, and returns without the control cell and router, or without a zone | New buckets within 90 s |
| Cutover | It is interrupted three times, with writers in both regions and a node killed in each | One owner, and every write |
| Random faults | 2 minutes of overlapping faults, also of majorities, with drains and changes of the cell count | Right answers; no failed call afterwards |
| Recoveries | Without load: import, `cell recover`, `cell restore`, `control recover`, `init --from-backup` | The same versions as before |

| Throughout | Check |
|---|---|
| 6 whole buckets, and 10 groups of keys in 2 split buckets | A search for a linearization of every call against the model |
| Retries | Repetitions return the first result |
| Paging through a split bucket | Every permanent key appears once |
| 4 change feeds | The replay equals the bucket. Each acknowledged PUT of the modelled buckets appears once, before the next page that has caught up |
| Object Lock | Holds race with deletions; deletions and relocations are tried until a retention ends |
| Bucket restores of a split bucket | The result equals the listing of that time, and references no delivered location |
| Replication, killed every 5 to 30 s | The standby finally equals its source |
| A collector | Each offered location is referenced or delivered, never both |

### Planted errors

Each run falsifies copies of its own record with a stale read, a lost write, an omitted change, a repeated change, a missing version
and a delivered location that is referenced. The complete runs detected all six.

A build with three planted bugs violated 13 items in a shortened run: followers that ignore their read barrier (linearizability),
`bypass_governance` that ignores a legal hold (121 races), and a split that drops its last transfer step (garbage, feed and standby).

## Results

| Commit | Seed | Result |
|---|---|---|
| 8a815971 | 1 | Stopped, because the search for a linearization did not end. No failed call in the periods that allow none |
| 256d5d3c | 2 | **One failed call** while a zone restarted, see below. The recoveries did not run, because the harness misread a plan |
| 06c55ecd | 3 | No violation until `cell restore` asked for a flag, see below. The harness did not pass it, so the cell stayed down |
| 380e36b3 | 4 | 52 items passed, none violated, 15 not covered |
| 2abcebf5 | 6 | The same |

| Measure | Seed 4 | Seed 6 |
|---|---|---|
| Linearized calls | 357,573 | 303,145 |
| Completed moves, splits, merges | 49, 33, 23 | 48, 27, 20 |
| Calls while a node, rack or zone was lost, none failed | 158,745 | 131,561 |
| Slowest call in any period that allows no failure | 0.76 s | 2.9 s |
| The two restarts of the region | 1.0 s and 2.4 s | 1.3 s and 3.0 s |
| Changes in the feeds | 62,696 | 53,740 |
| Bucket restores | 52 | 56 |
| Delivered locations | 74,185 | 62,835 |

No run lost data or gave a wrong answer.

**The failed call** was a `DeleteBucket` of a split bucket, which timed out with an unknown outcome. The machine's load average was
about 200, and single commits took up to 1 s. That call needs several commits in sequence, so it is the first to exceed a timeout.

**A restore just after a recovery asks for a flag.** If a cell is destroyed seconds after `cell recover`, before its backup has
continued, the plan of `cell restore` calls its spans `outdated`, speaks of a move, and needs `--accept-unverified-locations`. No
move had happened since the backup. The refusal is safe: in a shortened run with the flag, all 2,027 versions returned. Only its
explanation misled, and it now names the recovery. The check waits for the backup, and then needs no flag.

### Not covered

- A power loss that drops unsynced writes: a killed process loses none.
- Latency of other cells, restart time by size, memory bounds, and automatic balancing and splits.
- Harmful commands, settings and requests beyond the guard; full disks; wrong clocks; damaged backups; the pausing of automation.
- Recoveries that lose writes, rate limits, the S3 gateway, documents and attributes, certificate rotation and the audit log.
- A hot bucket whose forwarding nodes fail.

The reproductions below cover several of these.

### Mistakes of the harness

- The search let each unknown outcome commit for 35 s, which did not finish. It now tries 0.3 s, 3 s and 20 s after the next
  acknowledged write, and drops offers that are neither referenced nor delivered. It takes 2 s.
- Retries seemed to return other results during the upgrade. The old router's JSON omits the new `write_id` fields, and its gRPC
  passes them on.

## The earlier reproductions

Of 160 cases, 143 ran on 8a815971 and none showed its bug. The 49 of them on replicas and backup ran again on 380e36b3, where
48 passed. The other needed a flag that plans no longer print, and passed with it on 2abcebf5.

| Cases | Outcome |
|---|---|
| 97 | Passed at the first attempt |
| 46 | Passed after an adaptation or a second attempt. Most lacked a confirmation flag of an import or recovery, or used a layout that `init` now refuses. Some asserted a precondition or result that the fix has replaced by a refusal. Two that mix releases now use 6d4c551. Two were inconclusive once, from a region that did not start and a load below the case's minimum |
| 6 | Not valid any more: the product refuses or no longer reaches their trigger. Two of them were known to hang, and did not run |
| 11 | Not run, because they need gigabytes of state or saturate the machine |

## The check after the last fixes

A tester that wrote neither the code nor the checker ran both once more, on 4a3e50eb. A rebuild of that commit had the same SHA-256
as the tested program. The check used seed 1, and shared 16 cores with the reproductions. The findings are model-labelled.

**52 items passed, none was violated, and the same 15 were not covered.** No phase was skipped, and all six planted errors were detected.

| Measure | Result |
|---|---|
| Linearized calls | 434,447 |
| Completed moves, splits, merges | 57, 38, 24 |
| Calls while a node, rack or zone was lost, none failed | 170,264 |
| Slowest call in the 20 periods that allow no failure | 1.0 s |
| The two restarts of the region | 1.9 s and 2.2 s |
| Changes in the feeds | 75,432 |
| Bucket restores | 55 |
| Delivered locations | 90,069 |

Of the 34 reproductions of wrong answers, 32 passed. `move-retention` and `move-drops-retry-results` take 11 minutes each, and were stopped
without a result. The other groups did not run on this commit.

### Promises that the 67 items lack

- A mutation never commits after its deadline or in another history. Two of the reproductions passed on late commits.
- After a recovery, a former source that has lost its demotion refuses writes, also beyond 256 handovers. The check's recoveries lose no
  write and follow no unfinished move, so they do not test the latest fixes of handovers.
- A discarded majority releases no further garbage, and the writes of a returning replica stay out of the cell.
- One `bucket restore` takes effect at most once.
- A running region detects a missing or truncated backup file within a minute.
- A garbage record names its key, and `ResolveLocation` finds the locations of writes that a recovery has lost.
- A hung or overloaded cell fails only its own buckets, and any failure reaches a small share of accounts.
- No flag bypasses the guard, and a rolling restart stops at a wave that cannot serve.

### Where the checker accepts missing evidence

The search for a linearization, the time limit and an aborted phase all end as incomplete, never as a pass. These cases are weaker:

| Case | In this run |
|---|---|
| A period without any call passes | The smallest had 6,005 calls |
| Any error, even a timeout, counts as the refusal of an anonymous caller, and of a former source's write after a recovery | The errors were not logged, so those two parts are unproven |
| A `REJECTED` answer of the final `ResolveLocation` is ignored | 3,326 answers were `UNREFERENCED`; the rejected ones were not counted |
| The items on stale maps, clocks and moves share the count of linearized calls. If a fault phase is skipped, only the exit code shows it for them | No phase was skipped |
| A random fault without a target is counted | This affects only the printed counts |

### Second reading of b9774dfb

In this commit, a cell commits the settings of each cell whose ownership it reads. The reading found no bug.

- **Older settings** cannot win. `MergeRetention` orders them by control epoch and revision, and keeps the later pause.
- **Garbage** is not released earlier than the settings permit. The reader adopts only settings that another cell has committed, which the
  control cell would spread anyway, and which the destination of a move already adopts. The release limit is unchanged.
- **A deadlock** needs a cycle. The update holds its slot only during a local proposal, after the remote call and outside the recovery
  barrier, and its context is that of the term.

### Second reading of the tests changed since cc5e1e73

| Test | Verdict |
|---|---|
| `TestBackupReplacesASurvivorThatReferencesFreedLocations`, `getPrintedCommand` | As strict. They also require that the printed command has no location flag |
| `TestLocksHoldUnderRandomFaultsWithOneClockAYearOff` | As strict. It steps the clock in a cell that still exists, and its load also races expiries |
| `TestOperatorRecoversACellWithThePrintedCommand` | The same assertions, but a narrower case. An added scrub avoids the loss of a majority just after a cell's creation. By reading, that recovery asks for `--accept-unverified-locations` because "the state precedes protocol version 5". The refusal is safe, but misleads in a new region |
| The budget's shares, and `TestBandwidthFollowsTheBudgetUpToItsLimit` | No tolerance is wider, but they assert a weaker guarantee, by design. Moves have their 10% only once a backlog has lasted, and compactions without urgency get 2.5% instead of 20% in a deep overload |
| `TestKnownIssueSplitFillsTheQueueOfANodeWithoutHeadroom` (new) | It could not detect a fix: its model gave calls the whole node, so the backlog reached 6 s with any budget, against a limit of 0.4 s. Since 92ed51d0 they leave 5%, which the lowest shares exceed with 6%. By reading, the result now depends on the budget |

## After the spin's removal

04540e14 is the only later change to the programs. Its author repeated the same check on it, with seed 1 and beside other tests: 52 items passed, none was violated and 15 are not covered.
All six planted errors were detected. The reproductions were not repeated.
