# The tests that were changed after a failure, and those that fail now and then

Fourteen tests had been changed after a failure or for time, and eleven tests or reproductions failed now and then. A developer who had made none of
those changes judged them.

## Changed tests

| Change | Verdict | Now |
|---|---|---|
| `pause-test-waits-3s` | **Weaker:** the wait hid a lost pause | The wait is gone, and [the bug is fixed](bugs/pause-lost-with-replicas.md) |
| `span-time-assertion-dropped` | **Weaker** | The time that goes back is the expected failure `span-time-goes-back` |
| `slow-network-status-test` | **Weaker:** it omitted the first 10 s | `TestStatusSaysThatACellMayServeJustAfterItsLinksSlowDown` now covers them |
| `scan-test-seeds-halved` | **Weaker** | It has its four seeds and its count again, in 6 s with the race detector |
| `feed-fault-test-relaxed` | It was weaker | It has its 40 faults again. A merge implies a split, and the old check at the end asked the control cell, which forgets operations. Neither version requires a split during a fault |
| `simulated-pause-shortened` | The simulation is wrong at 3 s | At 3 s it fails, with elections. Six SIGSTOPs of 3 s of all six real processes, under 300 calls/s, caused no election and failed none of 10,752 calls. No test of CI covers 3 s |
| `slow-network-put-timeout` | Right | An election and a write need four round trips of up to 4 s, so no system meets 5 s. The 5 s were those of an expected failure |
| `old-copy-tests-changed` | Right | A copy that the journal completes is no old copy. The tests need one that lacks writes |
| `warm-up-test-workload-changed` | Right | The limit is unchanged. Ascending keys in one view are a scan, which should read ahead |
| `protocol3-result-test` | Narrower | It checks the flag, and no longer the absence of garbage. Only results that protocol 3 had retained at a full stop have that encoding |
| `lifecycle-suite-shortened-day` | Right | Those tests assume that an expiry is not rounded up to midnight, which S3 documents. They are outside CI |
| `known-issue-tests-removed` | Right for the descriptors. The import's trigger remains behind a flag | No cell can check an opaque location; see [the older bugs](older-bugs.md) |
| `replaced-control-cell-test-insensitive` | True, but no weakening | The five protections are redundant by design |
| `adapted-reproductions` | **Not judged** | The copies are not in the repository |

The last seven verdicts are from reading the tests or their journal entries, without a run.

These later changes were read by a developer who had not made them:

| Test | Change | Verdict |
|---|---|---|
| `TestInterruptedAndOppositeCutoversNeverGiveTwoOwners` | It interrupts within a measured cutover, instead of 150 ms | Stricter. The fixed window no longer reached the demotion |
| `TestNoRecoveryMakesAFormerSourceAnOwner/archive` | Its setup accepts freed locations | Right. With a grace period of 1 ms that refusal is correct, and no assertion has changed |
| `overload_test.go` of the background budget | A queue model with failing calls replaces the table of shares | Right. The shares were those of the removed controller. The bound on the backlog stays, and a split at 95% must now fail no call |
| Two tests of a region's restore on processes | They expect the bucket that a former owner's backup has, where they created it again | Stricter |
| The lifecycle trials of the gateway | Their `PutVersion` sets `allow_deleted` | Right. Each trial stores a `null` version that an earlier one has deleted |
| Two tests of an unmapped cell | They damage the earlier snapshots | Right. The restore now finds a copy in them, and these tests need a span without one |

The author of the two rows on processes and trials judged them alone. Nobody else has read the changes of four tests of the log, of the random test of restores, which now passes
`--accept-unverified-locations` in one more case, and of a timeout in `TestChangeOfConfigurationIsAcknowledgedOnceEveryPartitionHasIt`.

Two mutants survived, because a fix had added a second protection. The test of `MoveStopsWaitingForTheBackup` now also checks that the source keeps its copy. `PauseIgnoresALaterResumeOfACell` is
removed: an upgraded cell now keeps such a pause by itself, so the loop that it broke matters only for cells of cc5e1e73, and no test covers that.

## Intermittent failures

| Test | Cause | State |
|---|---|---|
| `locks-test-failed-ci` | [A wrong check](bugs/restore-removes-marker-of-lock-load.md) | Replaced |
| `aborted-recovery-needs-a-flag` | [An unused fence](bugs/aborted-recovery-needs-a-flag.md) | Fixed |
| `crash-clone-deadlock` | Pebble's `MemFS.Link` takes a read lock twice. The simulation's disk avoided that, and the disk of the node's tests did not | Fixed; `TestPowerLossDuringALinkDoesNotDeadlock` hung before |
| `full-disk-refusal-unknown-outcome` | The client reports an unknown outcome if an earlier attempt was unanswered, which is right. Why one was is unknown | **Not reproduced** in 150 runs at a load average of 30 to 80 |
| `failover-with-long-round-trips` | Unknown | **Not reproduced** in 240 runs |
| `TestTicksWaitForThoseOfOtherCellsUnlessTheCellHasABackup` | It counted 7 entries instead of 5 in 1 of 800 runs on several threads, presumably with two that had waited in the previous period | It lets those commit first; the bound is unchanged |
| `TestRestoreWhoseEndARecoveryHasLostIsReportedAndCanFinish` | Its setup failed once in CI: the follower that it kills had all 20 steps. It waited exactly one sync, after which a third window of 8 steps can start. 488 runs with 100 or 110 ms did not repeat it | It waits half a sync. The follower then had 9 steps in 111 runs and the bound of 16 in one. The assertions are unchanged |
| `TestSlowDisksOnAllNodesFailNoCallAndCauseNoElection` | In 13 of 96 runs, the balancer corrected the first leaders just after the slow period, which raised a term | It first waits until each node leads one cell. **Open:** in 1 of the next 160 runs, an `UploadPart` timed out after 5 s with syncs of 1 s. The slowest call otherwise takes 4 s. The cause is unknown |
| `slow-region-verify` | The known issues `move-on-slow-disks` and `merge-on-slow-disks` | Both are fixed |
| `archive-export-term-start`, `unexplained-p99-spikes`, and three races of reproductions outside the repository | | Not examined |

## Why a seed does not repeat a simulation

A seed fixes the faults and the workload. These vary between runs: the order of goroutines that become runnable at one simulated instant, `select` among
ready cases, the iteration of maps, and the unseeded random numbers of the production code (request, history and region IDs, backoffs, the key of the
routing hash) and of the store's latency. Go seeds the first three per process, and offers no way to fix them. A failure therefore needs `-count`, or a
temporary pause that widens the suspected window, as for the lock check.
