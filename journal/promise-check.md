# An independent check of the promises

## Problem

`cellindex verify` shares its authors' assumptions. This check used a recorder and a checker that were written from the README,
`docs/guarantees.md`, `docs/backup.md` and the API alone. They use only the public client, the router's JSON API and the command line,
and are not in the repository.

## Method

A pass runs `cellindex dev` with 12 nodes, 4 racks and 6 cells, a backup with a restore window of 60 s, and a grace period of 2 s. The Go
client, the Go client with `FollowerReads`, and JSON each carry about a third of 4,000 to 5,000 calls/s. Every PUT has its own ETag and location.

- In 12 unversioned buckets, three clients race on three keys with GET, LIST, and plain or conditional PUT and DELETE.
- In 12 versioned buckets, one client writes 8 keys in rotation, and another lists them. After a third of its writes, the writer repeats an earlier request.
- In 2 buckets, a client writes and deletes versions. These are the buckets that are restored.
- A collector fetches and acknowledges garbage throughout.

| Promise | Faults and commands | Check |
|---|---|---|
| P1 | A leader is killed, wiped, or returns on an old disk copy; a wiped voter starts with a lagging one | The final listing and export have exactly the acknowledged versions, in order. Scrubs match |
| P2 | All, including pauses of a leader for 0.9 to 6 s, and 60 s of three overlapping faults with three moves | Porcupine per key, with listings as reads. Each page of a rotation is a snapshot, and not stale |
| P3 | Every node of a cell is paused, and later destroyed | Only that cell's buckets fail, never with `NO_SUCH_BUCKET`. A minority fault fails no call |
| P4 | 7 unsafe requests; a race of 3 reservations; a drained node is wiped | Exit code 3; one winner; no failed call |
| P5 | The source, destination or control leader is killed during a move, or the first two are paused; `cell add`, `cell remove` | No call fails or takes over 5 s |
| P6 | Every process is killed during a move | Every bucket answers within 90 s |
| P7 | The control cell and the router are killed, and then all data nodes restart | No Go client call fails before the restart. A new client creates and finds buckets |
| P8 | A rack is killed; removal of all nodes; a key of 20 MiB | Refusals, and no other failed call |
| Exactly-once retries | All | A repetition returns the first version ID and write ID |
| Garbage accounting | All | Each acknowledged location ends up referenced or delivered, never both. None is delivered within the window after a read of it |
| Restores | `bucket restore` after a move, forwards and backwards, with a killed leader; `cell restore`; `init --from-backup` | Bucket and region exports are equal byte for byte. The restored cell passes the checks of P1 and P2 |
| Import | 150,000 versions with another system's IDs, with a killed leader | The export equals the input, and no partial bucket is visible |

## Results

These are all passes on unmodified code. The machine was shared, so the times are noisy.

| Commit | Duration | Calls | Repeated requests | Delivered locations | Moves | Slowest call under a minority fault | Slowest restart | Violations |
|---|---|---|---|---|---|---|---|---|
| b022916 | 244 s | 919,173 | 37,717 | 243,735 | 24 | 1,175 ms | 1.8 s | 0 |
| 8992514 | 328 s | 1,386,923 | 57,919 | 370,378 | 83 | 772 ms | 0.8 s | 0, and 6 false reports |
| 3a75434 | 334 s | 1,436,096 | 60,007 | 381,999 | 98 | 775 ms | 1.7 s | 0 |
| 7d9d2d6 | 338 s | 1,419,834 | 58,934 | 378,706 | 101 | 768 ms | 0.9 s | 0, and 1 checker timeout |
| ad2dd8a | 316 s | 1,532,158 | 63,138 | 409,308 | 100 | 736 ms | 1.8 s | 0, and 1 checker timeout |

The key on which the last pass timed out has 127 overlapping reads on a paused leader. An exact search found its 2,766 operations linearizable,
and rejected two planted stale reads.

While a cell was paused or destroyed, the other cells' p99 was 5 and 4 ms, 4 and 10 ms, 3 and 5 ms, and 2 and 3 ms in the first four passes. Without any fault it
ranged from 2 to 16 ms, so these runs cannot show a small effect.

## Errors of the check

- In the first pass, each bucket restore ended before its leader was killed. Later passes derive the delay from a measured restore. They also
  added the overlapping faults, `cell add` and `cell remove`.
- The second pass reported 6 wrong exit codes. The script had moved buckets to the cells that they were in, as the recorded commands confirm.
- The fourth pass reported 1 linearizability violation, because Porcupine's search timed out after 20 s for one of 732 keys. That key's history has 309
  listings that waited for a paused leader. A read adds no constraint if its interval contains another read with the same result. Without such reads,
  2,171 of the key's 2,565 operations remain, and Porcupine finds a linearization in 3 ms.

## What the check can detect

| Planted error | Result |
|---|---|
| In a history: a stale read, a lost version, a partial page, a second execution, delivered live data | All 5 are reported |
| The mutants `RetryIsAppliedTwice` and `LeaderSkipsConfirmation` together | 53,490 exactly-once, 12 durability and 7 linearizability violations, among others |
| `LeaderSkipsConfirmation` alone | **Not detected** |
| The same, with readers that reach only the paused leader, as in the last two passes | **Not detected.** The search timed out for one key, and a direct comparison found no stale value |

The check has no network partitions, so reads from a deposed leader are covered only by `verify --faults depose` and the tests. SIGKILL keeps the page
cache, so it cannot expose a missing sync. Writes to the destroyed cell stopped 3 s earlier, so the loss of a backup's last second was not measured.
It also omits multipart uploads, TLS, read leases, full disks and S3 backup stores.

## Review of changed fault tests

| Test | Change | Planted bugs | Verdict |
|---|---|---|---|
| `TestRecentCopyDoesNotConfirmADeposedLeader` | Writes of the generation fail, so no witness detects the copy | Detects a restart that keeps its old term | As strict |
| `TestDeliveredLocationIsRejectedUntilItsAcknowledgement` | Adds moves and format version 1 | Detects a missing rejection | Stricter |
| `TestFullMinorityFailsNoCallAndFullMajorityRefusesOnlyNewData` | One full disk must fail no write; the old assertions apply to two | Detects refusal by a minority, no refusal by a majority, and no transfer | Stricter; the old test contradicted "a minority never stops a cell" |
| `TestStalledSnapshotsAreLimitedAndTimeOut` | The stalled path | Detects a higher limit, no timeout, and a slot that is not freed | As strict, for checkpoint files |
| `TestSlowSnapshotConvergesUnderWrites` | More data, incompressible | Detects no rate limit. Misses an idle timer that is never reset, as it did at 556257d | As strict, for checkpoint files |
| `TestSnapshotResumesAfterEachInterruption` | Connection resets replace `ENOSPC` | Detects a copy that starts again | As strict for resumption; no longer covers a disk error in a table's copy |
| `wipeNodes` in `test/recovery` | Kills and starts its nodes together | None; read only | As strict |
| `verify`: `recover-cell` | Confirms the printed plan | None; read only | As strict for data: no loss is permitted. It no longer predicts the discarded nodes |
| `verify`: the wait between rounds | Requires three voters | None; read only | As strict. The wait also ends the declared outage |
| `verify`: `bad-sector` | Damages new tables once the old ones are gone | None; read only | As strict: only a rebuild passes |
| `verify`: `mass-removal` | Requires the reason of a refusal | None; read only | Stricter |

The stalled and slow snapshot tests no longer exercise the stream of keys, which nodes of protocol version 1 still use.

## Second check: a hot bucket, partitions and TLS

Follower reads, paced frames, proxies and the store's views have changed since the first check, which had no hot replica and no partition.
The recorder and checker are new, and again not in the repository. They use the public client and the command line, and take only
process control and link blocking from `internal/testing`.

### Method

A pass runs 9 data nodes on one core each, with 5 cells, mutual TLS, and a backup with a restore window of 20 s. 96 clients send 9,000 reads/s
to one bucket and 1,500 to 19 others. Every 3 s, 300 listings of 1,000 keys make that bucket's replicas hot. Buckets move throughout, the hot
one too. Nine further clients each reach only one node, and so keep reading from a deposed leader or an isolated follower.

Each of 35 writers owns four keys, and sends plain and conditional PUTs and DELETEs. Some only add and remove a bucket's sole delete marker.
With one writer the keys form one register, so a greedy pass over its GETs and listings decides linearizability exactly, without a search.

Faults hit the hot cell's leader, a follower, or another node, which may be a proxy: kill, pause, wipe, an old disk copy, a partition from
peers, clients or both, a one-way partition, a drain, and the loss of a rack. Others stop the control cell, pause a whole cell, or cut all power.

| Promise | Check | Result |
|---|---|---|
| P1 | The final listing has exactly the acknowledged versions, and scrubs match | Holds for 222,453 versions |
| P2 | Every answered GET and listing | Holds |
| P3 | No call fails unless its cell lacks a majority | **Fails under one fault**; see below |
| P4 | Maintenance of two voters, or of one while another is dead, exits 3; a drained node is wiped | Holds |
| P5 | A move fails no call | Holds for 269 moves, 43 of them of the hot bucket |
| P6 | Every bucket answers within 90 s | At most 3.1 s |
| P7 | Without the control cell, a node restarts, and a new client creates buckets | Holds |
| P8 | A rack is killed; a key of 20 MiB | No other call fails |
| Exactly-once retries | A repeated request returns its first response | Holds for 230,615 |
| Garbage accounting | Exactly the released locations are delivered, none within the window | Holds for 562,593 |
| Restores | A bucket returns to a time under load; `backup verify` | Holds in every pass |

### Results

The Go code of these passes is that of 80daeea.

| Pass | Load | Calls | Faults | Follower reads | Proxied | Wrong answers | Failed under a minority fault |
|---|---|---|---|---|---|---|---|
| Every kind of fault | 421 s | 5,147,876 | 68 | 2,230,658 | 1,322,904 | 0 | 0 |
| Partitions and pauses of 6 s | 223 s | 2,682,081 | 24 | 1,038,010 | 750,316 | 0 | **57** |
| 24,000 hot reads/s from 192 clients, plain TCP and so no partition | 220 s | 5,903,103 | 34 | 3,167,401 | 768,140 | 0 | 0 |
| Every kind, with `--read-lease` | 144 s | 1,740,964 | 25 | 693,769 | 462,911 | 0 | 0, and 97 false reports |

The same code passes `verify --tls` (307,705 calls, 71 faults, 114 moves), `verify restores`, and `scenarios/local.yaml` with an upgrade from 4b33124.

The checker detects a planted stale read in every versioned bucket. If an exchange also confirms reads that arrive after its start, it reports
42,963 violations in 223,789 calls. If a GET of an absent key does not depend on the key's delete marker, it reports 267 in 220,395.

### A hot leader that can send to its peers but not receive

All 57 failures followed this fault. Writes then wait for about 2 s, and a call through a proxy for up to 3 s. Each row below has three runs
of six such faults, each of 6 s, and about 2 million calls. The first two rows ran alternately.

| Version | Faults that failed a call | Failed calls, by run | Hot bucket's p99 during a fault |
|---|---|---|---|
| Any attempt may use a proxy | 14 of 18 | 231, 667, 654 | 2.2 to 4.2 s |
| Retries after a fault go directly (32abb0d) | 4 of 18 | 280, 92, 84 | 1.6 to 2.7 s |
| Also with the later admission limit (4149b35) | 6 of 18 | 56, 68, 23 | 2.1 to 2.5 s |

The isolated node could delay one call several times: as its follower, as its proxy, and as a proxy's target. 32abb0d removes that.
In what remains, the cell refuses a part of the backlog, and the client then drops the calls that have spent three quarters of their timeout.
The last two rows fail only from the fourth fault of a run on. The guess that admission's falling delay limit explains this is unconfirmed,
and 4149b35 does not end it. A proxy that gave up on a silent replica sooner than after 3 s would shorten the backlog; that was not tried.

A proxy also couples cells. While one cell's nodes were paused, writes to other cells took up to 1.4 s, and reads up to 2.6 s.

### Errors of the check

The 97 reports were calls that timed out in the paused cell, according to the errors that were printed. The check had asked `Client.Locate`,
which names the previous cell until the new one has answered. Their bucket's owner was not recorded. A further pass recorded the owners, and moved a
bucket just before four of five pauses. A move into the paused cell reproduced the reports, and a move out of it failed no call.

An early pass on three cores failed 3 calls under the one-way fault, while tests and a linter ran on those cores.

### Found by reading the changes

| Bug | Effect | Fix |
|---|---|---|
| `SendPaced` read the clock before it had the stream's mutex | A frame could be held without a timer, until the next message | 71e1eaf |
| 96428da dropped the only call of `PrefetchUpdates` | The gain in [saturated-cell](saturated-cell.md) was absent | 5bd2129; not measured again |

## Third check: large deletions and silent peers

Since the second check, followers drop a leader that sends a pre-vote, proxies and clients leave silent peers sooner,
and a `DeleteObjects` of 256 or more objects is pipelined and reuses key buffers. A model that wrote none of this
checked a3629a1 with a new recorder and checker, which are not in the repository. It found no violation.

A pass runs 9 data nodes on one core each, with 4 cells, mutual TLS, and a backup with a restore window of 8 s.
96 clients send 9,000 calls/s to one bucket and 1,500 to eight others, with 300 listings every 3 s, while buckets move.
Deletions of 255 to 1,000 keys of varying length race with PUTs of the same keys; both are partly conditional.
27 further clients each read from only one node. Porcupine checks each key, with five sampled keys of each listing.

| Pass | Load | Calls | Proxied | Faults | Wrong answers | Failed under a minority fault |
|---|---|---|---|---|---|---|
| Kills, pauses, a wipe, full and one-way partitions, power loss | 153 s | 1,917,700 | 443,302 | 24 | 0 | 0 |
| `--read-lease`, mostly faults of the leader | 130 s | 1,626,918 | 415,053 | 20 | 0 | 0 |
| A versioned hot bucket, partitions and pauses of 6 s | 153 s | 1,963,272 | 539,341 | 18 | 0 | 0 |
| The leader cannot receive, and the hot bucket stays in its cell | 105 s | 1,350,197 | 387,723 | 12 | 0 | 0 |

| Promise | Result |
|---|---|
| P1 | The 895,703 final versions agree with the record, and scrubs match |
| P2 | Every key is linearizable, through 4,244 large deletions. None of 4,037 listings shows a partial one |
| P3 | 17,415 calls failed during the pause of a whole cell, all in cells without a majority. No other call failed |
| P4 | Maintenance and removal of two voters exit 3 |
| P5 | 104 moves, 17 of the hot bucket, fail no call. Three more were refused because a cell was degraded |
| P6 | Every bucket accepts a write within 1.3 s of the restart, after each of two power losses |
| P7 | Without the control cell and the router, a node restarts, and a new client creates a bucket |
| P8 | A killed or partitioned rack fails no call |
| Exactly-once retries | 141,842 repeated requests return their first response |
| Garbage accounting | Exactly the 718,331 released locations are delivered, none within the window of its last use |
| Restores | `backup verify` passes after each pass |

The second check's P3 failure did not recur. In 29 faults of a hot leader that cannot receive, no call failed, the p99
of all calls was 0.8 to 1.9 s, and the slowest call took 2.9 s. The p99 of other cells during the loss of a cell was
not measured.

| Command | Result |
|---|---|
| `verify --tls` | Passes: 156,949 calls, none failed, 39 faults, 67 moves |
| The same with `--read-lease`, partitions and pauses | Passes: 168,774 calls, none failed, 39 faults, 23 moves |
| `verify restores` | Passes: 200 bucket restores, 36 refusals, 3 cell restores |

In the first pass, Porcupine timed out on three keys. A second search of the saved histories, which places reads
greedily, finds a serial order for each, and none after a stale read is planted. No pass was repeated. A trial of 24 s
on a busy machine had 318,210 calls, two faults and no violation.

In every pass, the checker detects five errors planted in the record: a stale read, a lost version, a lost delete
marker, a leaked location and a freed reference. It reports 19 violations in 173,489 calls for a build whose quiet
`DeleteObjects` skips its 300th entry, and 691 in 212,045 for the mutant `FollowerIgnoresBarrier`.
