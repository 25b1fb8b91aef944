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
