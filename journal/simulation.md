# Simulating a whole region

## Problem

`cellindex verify` injects one fault at a time into real processes and waits for recovery, about 30 faults a minute. It cannot
stall or fail a disk, stop between two file operations, or reach the states in which a repair, a move and a second fault overlap.

## Options

| Option | Outcome |
|---|---|
| A deterministic single-threaded simulator | Not built. gRPC and Pebble start their own goroutines, so it would test replacements for both. |
| Fault tests of each package, with fake neighbours | They exist too, but cannot show how repairs, moves and clients interact. |
| The production `node.Start` and client under `testing/synctest`, with an in-memory network and disk | Chosen. A directed scenario takes 0.1 to 1.6 s, and a random one of 40 steps about 5 s of CPU. |

The price is that a seed does not fix the order of goroutines. Each failure was diagnosed from its log, which has all nodes on one clock.

## Bugs found

None was a wrong answer or a lost acknowledged write. All are fixed.

| Bug | Trigger |
|---|---|
| An I/O error on Pebble's manifest panicked on a background goroutine and ended the whole node | 5 of the first 24 seeds |
| A failing flush was retried in a busy loop | Disk errors during a flush |
| After the first fix, the same error inside `pebble.Open` made it wait forever | Disk errors during a restart |
| The guard ignored a cell that was accepted but not yet created, so stopping the granted nodes stopped it | `cell add`, then `maintenance begin`; 2 of 32 seeds |
| A new cell received buckets with two of its three replicas, so one lost disk stopped them for good | A disk error during `cell add`, then a wipe; 1 of 401 |
| A client never repeated a probe that was in flight during a power loss, and so never found that node as leader | 4 of 1,175; introduced by an optimization |
| A rebuild in place stopped a replica that had recovered and was now needed for the majority | Six disk errors, recovery, a wipe of another voter; 1 of 1,175 |
| A recovered control cell listed a removed cell whose replicas were deleted | `cell remove`, then the loss of the control nodes within a second; 2 of 1,258 |

The last three each took hundreds of seeds to appear, so the quick set guards against regressions and little more.

## Does a pass mean anything?

Bugs were planted with `go test -overlay`, and `TestRandomFaults` ran 12 seeds on each.

| Planted bug | Seeds that fail | Directed test that fails |
|---|---|---|
| A fence does not stop writes | 11 | |
| Retry results do not move with a bucket | 4 | |
| An unknown outcome is reported as not applied | 2 | |
| The leader does not confirm reads | 1, then 3 | `TestReadSentToADeposedLeaderReturnsTheNewerWrite` |
| The client's term check ignores the term | 0 | The same |
| A log write is acknowledged before its sync ends | 0, then 1 | `TestWriteIsNotAcknowledgedWhileOnlyOneVoterHasSyncedIt` |
| A starting node skips its witnesses | 0 | `TestOldDiskCopyDoesNotFormAMajorityWithALaggingReplica` |

Random faults are weak where a bug needs one precise schedule, so the first two directed tests were written after this table.

- An isolated leader steps down at about the time at which its successor is elected. Resetting its connections as well makes the
  followers elect at once, which leaves two leaders for most of a second.
- Syncs first took no simulated time, so nothing could overtake one. With 2 ms they still ended before the reply arrived. Stalling the
  disks before a power loss did not help either, because it also blocks the write. Only slowing the sync alone did.

## What did not work

- A goroutine that waits for a mutex stops the simulated clock, so a mutex held across stalled I/O hangs the test. The identity file and
  the routing map now use channels, the audit log is discarded, and only Raft log syncs have a duration.
- Under the race detector a seed ran for more than 90 s. Most simulations are built without it.
- Three failures were errors of the test: it expected no failed call with one full disk, which the cell refuses by design; it corrupted
  both copies of the identity file, after which a node rightly refuses to start; and it sent `control recover` over a dead connection.
- An overload benchmark whose generator shared a process with the measured load gave 44% and 116% of the peak on a busy machine. It was
  dropped in favour of `test/request-path.sh`.

## Results

| Run | Commit | Result |
|---|---|---|
| `TestRandomFaults`, 961 seeds, 3.4 million checked calls | 3401aa0 | No failure |
| 2,427 crash points, all 36 partial partitions, 100 seeds of the guard test | 6ec778d | No failure |
| `cellindex verify --tls --duration 2m`: 59 faults, 81 moves, 172,410 calls | 3401aa0 | No violation and no failed call |

`go test ./test/faults -run XXX -bench . -benchtime 1x` measures real processes with TLS at 10,000 calls/s. These are three runs each
of 6ec778d and c875633, on an idle 32-core AMD EPYC virtual machine:

| Scenario | Target | Range of six runs |
|---|---|---|
| SIGKILL of 48 nodes with 128 cells and 2 million objects, control cell kept down, until the last cell commits. The page cache stays warm. | 5 s | 1.21 to 1.50 s |
| Slowest call when a leader's process dies | 0.5 s | 28 to 58 ms, no failed call |
| Slowest call when a leader goes silent | 1 s | 0.66 to 0.75 s, no failed call |
| p99 of the other cells before and while one hangs | Unchanged | 2.8 to 3.3 ms and 2.7 to 3.2 ms, no failed call |

These ran at a load average of 50 to 110, and are exploratory:

| Scenario | Result |
|---|---|
| Restart of one cell on tmpfs with 1.5 million objects | 0.82, 1.01 and 1.10 s |
| The same with about 28 million, until a `bucket create` succeeds, without load. The run with 50 million did not finish loading. | 0.90, 0.98 and 1.12 s |
| LIST behind 1 million deleted keys, at once and 10 s later | 96 ms and 2.5 ms |
| Other cells while one is dead | No failed call in two runs; p99 was dominated by the machine's load |
