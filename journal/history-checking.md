# Checking histories of real processes

## Problem

A checker must finish on long runs, notice a write that was lost and then overwritten, and inject partitions and power loss
without privileges.

## Decisions

- **Keys retire after 64 calls per group of 4.** The search for a serial order is exponential in the writes with an unknown outcome.
  Short histories bound it, and every group leaves its last writes to the final audit. A fixed set of hot keys would leave only a few.
- **Every write has its own location.** A register model cannot see a write that was lost, or applied twice, between two others. Location
  accounting can: each answered write must leave exactly one reference or garbage record. With a long grace period the records
  cannot be fetched, so the bucket's exact garbage counter stands in for them.
- **The audit repeats until the usage counters are stable.** Waiting out the commit deadlines would be slow and also wrong, because span
  time stops while a cell is down.
- **The dialer filters both directions.** A proxy cannot tell which loopback process a connection comes from, and packet filters need
  root. The dialing process knows both ends, so each process applies one shared rule file to its own connections.
- **Power loss is an undo log.** SIGKILL leaves the page cache intact, so it cannot expose a missing sync. Under `verify` a node records
  the old bytes of each unsynced write, and restores them on a signal before it exits.
- **Observers are pinned to one node.** Ordinary clients leave a silent leader quickly, and then no longer ask it for stale data.

## Planted bugs

One run each of 30 s on 3 nodes and 4 cells. The bugs are applied by `go build -overlay`.

| Bug | Faults | Violations reported |
|---|---|---|
| The Raft log is not synced | 35 power losses | 85 durability, 774 linearizability, 3 exactly-once, 13,224 valid-results |
| The leader does not confirm reads | 8 pauses, 7 partitions | 10 linearizability |
| Retained results are ignored | 12 kills | 2,581 exactly-once, 285 garbage-accounting, 264 linearizability |
| A rejected write leaves no garbage record | 13 kills | 8 durability, one per bucket |

## What went wrong

- Without syncs, whole buckets disappeared, and the audit failed with `NO_SUCH_BUCKET` before any history was saved. A missing bucket
  is now an empty audit, which the check reports.
- The drain fault first waited by repeating `node drain` just after restarting a node. The guard refused the repetition, because that
  node's replicas were still starting. The fault now waits on the region's status.

## Independent check with follower reads (f469612)

The default load of `verify` is too light to make a leader busy, so it does not cover follower reads. These runs recorded the same load beside
`cellindex bench`: 6 nodes, 2 cells, TLS, and default settings except `--inject-faults`. Buckets moved throughout. Every few seconds a leader or
follower was paused, killed, wiped, drained, partitioned (fully, one way, or on one link) or lost power. Some clients reached only the minority.
Four keys held counters, and no GET or LIST could return less than an earlier acknowledgement or read. Some runs used 31a939a, which has the same code.

| `GOMAXPROCS` | Calls/s: all; busier cell | Faults; moves | Recorded calls; answered by followers | Violations | Failed `bench` calls |
|---|---|---|---|---|---|
| 1 | 30,000; 23,700 | 41; 57 | 138,493; 74,892 | 0 | **588** of 4.6 million |
| 1 | 17,000; 14,800 | 42; 59 | 155,222; 72,574 | 0 | 0 of 2.3 million |
| 1 | 30,000; 20,700 | 36; 52 | 139,810; 74,783 | 0 | 0 of 3.7 million |
| 2 | 36,000; 19,400 | 41; 62 | 176,328; 88,328 | 0 | 0 of 4.8 million |

None of 3.2 million counter reads was stale, and followers answered 2.8 million of them. A planted bug, in which followers skip the wait for the
read index for 5 s, gave 344 violations and 22,015 stale counter reads.

**The first run contradicts "the failure of a minority fails no call".** No cell stopped writing for over 1.9 s, but the client's overload control
failed calls that had waited for three quarters of their timeout. The probable cause is too little spare capacity for the backlog of a failover.
The run saved no timeline, so the fault is not identified.

The other scenarios, except the first, ran `verify record` on 12 nodes and 8 cells, once each on a shared machine. Only the last had violations.

| Scenario | Result |
|---|---|
| `verify --tls`, two runs | 386,165 calls, 128 faults, 178 moves; no failed call |
| Every node of a cell is killed, then of another paused, for 10 s | Only that cell's calls fail. The others' p99 goes from 13–16 to 17–19 ms, and from 19–23 to 15–21 ms |
| The control cell is wiped and the router killed; `control recover` | No failed call; a new client creates a bucket meanwhile |
| Power loss with 2 million objects at 15,000 calls/s; restart without the control cell | Every cell writes about 2.3 s after the restart; the audit passes |
| 7 unsafe requests, 8 races of 3 reservations, a rolling restart | All 7 are refused; each race has one winner; no failed call |
| Two nodes stay down | Replaced after 62 s; no failed call |
| 3 moves of 1 million objects at 15,000 calls/s, two with a leader's power loss | The slowest write takes 545 ms; the audit passes |
| Two disks of a cell are wiped; `cell recover` | The cell stays down until the command; this run lost no write |
| `cell recreate`, after which the old nodes return | The old replicas are archived. All 1,756 violations are in that cell's two lost buckets, as expected |

## A corrupt block that outlasted a scrub

`cellindex verify --tls --duration 8m` with seed 12188852729929930492 failed at e144b7f, at its fault 211, because a scrub skipped the blocks
of a moved span. [scrub.md](scrub.md) has the cause and the fix. The run also exposed two defects of the test:

- The injector ignored the result of its scrub. It now repeats the scrub until every replica reports a digest, and fails if digests differ or
  2 minutes pass. It also scrubs the cells in which the node is a learner.
- The audit was impossible, and the run therefore saved no history. A run now saves every call and the audits that completed.

These are all runs after the fix, with `--tls`, two at a time or alongside other tests. None had a violation or a failed call. Scrubs take longer, so the
seed needed more than 8 minutes to pass fault 211. A seed does not repeat the choice of file, so only the deterministic tests prove the fix.

| Seed | Duration | Faults | Calls | Corruptions | Missed by the scan and found in the files |
|---|---|---|---|---|---|
| 12188852729929930492 | 8 min | 198 | 731,811 | 22 | 1 |
| 12188852729929930492 | 11 min | 254 | 1,025,387 | 29 | 0 |
| 11913549635117983095 | 8 min | 205 | 735,536 | 23 | 2 |
| 7619370212399904204 | 8 min | 207 | 724,941 | 23 | 1 |
| 12921207491466781781, `--faults corrupt,rollback,move` | 8 min | 125 | 786,604 | 63 | 4 |

## The checks at 18e44fe and 5675118

An independent checker recorded 2.5 million calls on one machine at 18e44fe. Its rehearsals found the slow map polls of [cell-isolation.md](cell-isolation.md), and its
final runs the reused IDs of [cell-recovery.md](cell-recovery.md#reused-version-ids). One rehearsal also had 269 calls of a flooding client end up to 0.53 s after their timeout, undiagnosed.

A second checker repeated the scenarios after the last fix, with 2.4 million calls and no violation. In both rounds the checker's script misjudged a retry of a write that a
recovery had lost. It was corrected, and applied to the same histories. Nobody else reviewed the corrections.

## Checks that could not fail

Four planted bugs passed every check. Each showed a gap in what the run exercised or judged, not in the search.

| Gap | Options | Chosen |
|---|---|---|
| The log used buffered writes under any file system wrapper | A block device that drops its cache, which needs root; a model of direct I/O in memory, which would again replace the code under test; a hook around the real write | The hook. It asks the kernel for the descriptor's flags, and keeps an undo record unless `O_DSYNC` is set |
| The load never made a leader busy, so no follower read | A heavier load, which makes histories too long; one client with `FollowerReads` | The client |
| An isolated leader steps down about when its successor is elected | Longer runs; also closing its connections, so that the followers elect at once | The fault `depose` |
| A history without answers has no wrong answer | A minimum share of answered calls, which hides one cell of 128; a bound on every call, with declared outages | The bound |

**Outages.** Excusing the promised 90 s after each outage would excuse most of a run. An outage therefore excuses a worker only until its
next acknowledged write, and 90 s is the cap. A call is attributed to every cell that its client named between two acknowledged writes,
because a move's destination can be the cell that is down. Faults of at most 3 s could never fail a call with a timeout of 5 s, so a quarter now last 6 s.

**Pages as snapshots.** Checking keys one by one accepts a page that shows a later write and omits an earlier one. The four keys of a group are now also
checked together. Each write of unknown outcome doubles that search, so those whose value nobody saw are dropped first, with the failed
preconditions that they could explain. The check of single keys still includes both.

**Recovery without loss.** `cell recover` may lose writes, and a history with permitted losses checks little. The fault stops one voter, waits for
a leader, and only then destroys a second. The leader has every committed entry, so all checks apply unchanged.

The first runs of the new faults failed four times through errors of the test:

| Error | Correction |
|---|---|
| `recover-cell` named the two destroyed voters, but an equally complete learner was the plan's source | It confirms the printed plan |
| A second `recover-cell` stopped the only voter of the cell that the first had just recovered, which the status called healthy | A round waits for three voters |
| `bad-sector` damaged tables that a running compaction had already read, so no read failed | It damages the current tables again once those are gone |
| `mass-removal` was refused because a cell was not serving, and would have accepted that reason as the expected refusal | It repeats such a command, and requires the reason |
