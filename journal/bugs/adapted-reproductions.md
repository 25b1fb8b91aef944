# Reproductions that a refusal or a wait leaves without a verdict

Each of the 160 reproductions showed one bug of 2a452cb on real processes. Many expect a command to succeed that is now refused or
delayed, which proves nothing about their promises.

| Run | Pass | Bug | Inconclusive |
|---|---|---|---|
| a9e5119b, unchanged | 106 | 4, each a new refusal that the case takes for its bug | 50 |
| 69376064, 59 adapted | 158 | 0 | 2, both [races](#races-in-the-cases) that their copies now avoid |
| 0d6b22e3, 60 adapted; `gateway-collector-stall` ran separately | 160 | 0 | 0 |

Three of the 106 passes proved less than they claim: a refusal for a missing flag counted as the expected one, or the case went on to a
stronger flag. They are adapted too. `control-recover-intact` and `recover-ignores-moved-nodes` ran with permission to confirm stopped
nodes, and were refused before that question. `old-replicas-serve` passes unchanged, because `cell restore` is refused.

**Method.** An adapted copy adds a flag of a recovery or restore only after a refusal has named it, and only from a list for that case. The
list omits a flag that accepts the risk which the case tests; there the refusal is the result. Three cases run the command that the plan
prints, with its flag for locations: `pause-lost-by-recover`, `restore-freed-after-recover` and `recover-late-commit`.

| Cause | What stops the unchanged case | Adaptation |
|---|---|---|
| count, import | `bucket import` needs `--confirm-count`, or `--accept-unverified-locations` | The flag |
| region | `init --from-backup` needs `--accept-unverified-locations` | The flag |
| stopped, uncommitted | A recovery needs `--confirm-stopped`, or a decision on uncommitted writes | The flag; `--keep-uncommitted`, as the default was |
| unverified, freed | A cell's recovery or restore needs a flag for its locations | The flag, unless the result is "refused" |
| layout | `init` refuses six data nodes without control-only nodes | Nine nodes in three racks, unless the row says otherwise |
| quorum | A move or `cell add` waits for the map quorum | Accepts only that wait, after 20 s |

Every adapted copy passes. The last column is the test in this repository with the same trigger and promise.

| Case | Cause | Result of the adapted copy | Test |
|---|---|---|---|
| `import-race` | count, import | No violation in 6 imports | `TestCommandsAfterAnIngestionReadItsTable` |
| `import-retry` | count, import | The deleted bucket stays deleted | `TestRetryAfterALostResponseDoesNotUndoDeletions` |
| `cancel-import-listing` | count | All 700 buckets are listed | `TestBucketIsListedAfterACanceledImport` |
| `rejected-delete-bucket` | count | The completion and the marker stay valid | `TestRejectedDeletionKeepsCompletionsAndAliases` |
| `completion-checksum` | import (false bug) | The export is imported | `TestObjectWithTheLargestMetadataAndACompletionChecksumCanBeImported` |
| `export-line-too-long` | import (false bug) | The export of 38 MB is imported | `TestLongestExportedLineCanBeRead` |
| `import-old-nodes` | count, import | The old nodes refuse an option, and the bucket stays usable | `TestEveryRefusalCancelsTheImport` |
| `refused-import-cancels-other` | count, import | 14 of 14 valid imports succeed | `TestCancellationSelectsAnImportByItsID` |
| `import-batch-memory` | count (empty pass) | 5 million versions take 496 MiB | `TestImportMemoryIsProportionalToTheBatchSize` |
| `restore-after-handoff` | count, import | The restore fails, because the backup lacks the time | `TestRestoreIsRefusedUntilTheBackupOfADestinationHasItsTime` |
| `restore-after-handoff-gap` | count, import | The restore is refused for the same reason | `TestRestoreIsRefusedUntilTheBackupOfADestinationHasItsTime` |
| `half-restored-bucket` | count, import | All 200,000 objects are restored | `TestInterruptedRestoreFinishesLongAfterItsTimeHasLeftTheWindow` |
| `damage-spreads-to-snapshots` | count, import | All 20,000 objects are restored | `TestDamageOfOneBlobDoesNotSpreadToConcurrentReads` |
| `damage-spreads-in-region-restore` | count, import, region | The same, without a named loss | `TestDamageOfOneBlobDoesNotSpreadToConcurrentReads` |
| `region-restore-blocked-by-move` | region (passed only with `--accept-freed-locations`) | 12 of 13 buckets are restored, with a named loss | `TestRegionIsRestoredFromBackupsThatEndOnBothSidesOfAMove` |
| `region-restore-freed-after-handoff` | region | No version references a delivered location | `TestDestinationWithholdsGarbageUntilItsBackupHasTheSpan` |
| `init-picks-other-region` | region | Refused, with both region IDs | `TestUnreadableRegionDoesNotLeaveAnotherAsTheOnlyOne` |
| `drill-backup-freed` | region | Refused as freed, despite the flag | `TestBackupOfADrillIsRefusedOnceItsSourceHasFreedLocations` |
| `live-restore-refused` | region (false bug) | The object is restored | `TestRegionRestoreFollowsAMoveThatEndsBetweenTwoListings` |
| `idle-clone-shares-backup` | region (false bug) | No violation | `TestCloneOnOtherAddressesDoesNotWriteTheBackupOfItsOriginal` |
| `map-cache-after-restore` | region | The router replaces its cached map | `TestNew_ReplacesTheCachedMapOfAnotherRegion` |
| `recover-twice` | stopped, uncommitted, unverified | Incarnations 2 and 3; every read is current | `TestRecoveryFromAReplicaThatMissedARecoveryGetsALaterIncarnation` |
| `old-incarnation-republished` | stopped, uncommitted | The discarded majority serves nothing | `TestDiscardedMajorityDoesNotServeWhileTheRecoveredCellIsDown` |
| `removed-cell-serves` | stopped | Both routers read the current value | `TestDiscardedMajorityOfARemovedCellIsArchived` |
| `move-to-single-voter` | stopped | The move waits | `TestMoveWaitsForADestinationWithOneVoter` |
| `reused-address-blocks-recover` | stopped (empty pass) | The recovery succeeds | `TestCheckStoppedTellsANodeFromAnotherAtItsAddress` |
| `old-control-deletes-cells` | stopped | Every added cell serves | `TestReplacedControlCellDeletesNoCellThatItsSuccessorAdds` (new) |
| `concurrent-control-recover` | stopped | One command succeeds | `TestConcurrentControlRecoveriesDoNotShareAnEpoch` |
| `released-node-removed` | stopped | The released node stays released | `TestStalePermitDoesNotReturnAReleasedNodeToItsRemoval` |
| `restore-on-reserved-nodes` | stopped | The cell serves without the reserved nodes | `TestLostCellDoesNotStartOnANodeThatWasReservedSinceItsPlan` |
| `restore-from-discarded-side` | stopped | The restore is refused for its time | `TestRestoreDoesNotReadTheLogOfDiscardedReplicas` |
| `restore-freed-after-recover` | stopped | No version references a delivered location | `TestHoldOfARecoveredSpanFollowsItsMove` |
| `recovered-source-drops-copy` | stopped, region | The object is restored | `TestRegionIsRestoredFromTheDisputedCopyOfARecoveredSource` |
| `source-restore-drops-only-copy` | unverified, for the destination | All 10 objects remain | `TestRestoredSourceKeepsTheOnlyCopyThatABackupHas` (new) |
| `archive-partial-export` | count, import, stopped, unverified | Refused as an unfinished copy; no other error counts | `TestExportOfAnArchiveRefusesTheUnfinishedCopyOfAMove` (new) |
| `pause-lost-by-recover` | stopped | Nothing is delivered | `TestRecoveryKeepsAPauseThatItsSurvivorMissed` (new) |
| `archive-undoes-pause` | stopped, freed | Nothing is delivered to eight collectors that poll every 10 ms | `TestRecoveryKeepsAPauseThatItsArchiveMissed` (new) |
| `recover-disables-backup` | stopped, unverified, region | Nothing is delivered | `TestRecoveryKeepsTheRestoreWindowOfABackupThatItsSurvivorMissed` (new) |
| `recover-revives-freed` | stopped, uncommitted, freed | Refused as freed. `cell restore` on two added nodes needs no flag for locations, and revives no key | `TestBackupReplacesASurvivorThatReferencesFreedLocations` |
| `recover-freed-location` | layout, stopped, uncommitted, freed | Refused as freed | `TestNoClockHidesThatASurvivorPrecedesReleasedGarbage` |
| `recover-late-commit` | layout, stopped; `UNREFERENCED` waits for the grace period | With a period of 1 s, the PUT is refused for its history, even after the printed command | `TestDeadlineStaysPassedAfterRecoveryFromAnOlderState` |
| `two-owners` | quorum, stopped, unverified | One owner, and current reads | `TestRecoveryLosesNoBucketToAMoveOnTheSmallSide` |
| `empty-against-plan` | quorum, stopped, unverified | The object remains | `TestRecoveryLosesNoBucketToAMoveOnTheSmallSide` |
| `control-recover-forgets-cell` | quorum, stopped | All 20 buckets are reachable | `TestControlRecoveryLosesNoBucketToACellAddedOnTheSmallSide` |
| `cell-id-reused` | quorum, stopped | All 24 buckets have their newest value | `TestControlRecoveryLosesNoBucketToACellAddedOnTheSmallSide` |
| `control-on-data-nodes-quorum` | layout | 6d4c551 creates the six nodes, which are then upgraded. Nothing is lost | `TestSilentDataNodesOfTheControlCellCountAsWitnesses` |
| `resumed-init-other-placement` | layout | With three control-only nodes, no object is lost | `TestResumedPlanKeepsItsPlacementAfterANodeIsResized` |
| `move-retention` | layout | The repeated PUT returns its first result | `TestSourceOutageDoesNotShortenTheRetention` |
| `move-backlog-memory` | layout | No violation | `TestStreamBoundsTheBytesInFlight`, `TestLargeEntryIsJournaledInPartsAndCopiedAsAWhole` |
| `store-error-page` | layout | With 13 nodes in 13 racks, all answer | `TestErrorPageWithInvalidUTF8IsReportedAsABackupFailure` |
| `all-addresses-change` | layout | The region is healthy | `TestControlCellPublishesNewAddresses` |
| `control-leader-address-changes` | layout | The region is healthy | `TestControlCellPublishesNewAddresses` |
| `failed-disk-drain` | layout | The drain completes | `TestRebuildsOnAFailedDiskContinueOnOtherNodes` |
| `rollback-after-upgrade` | 4b33124 is below the upgrade floor | 6d4c551 refuses the upgraded data directory | `TestPreviousReleaseRefusesANodeWhoseCellHasLeftItsProtocol` |
| `known-j1-old-disk` | The copied replica waits for the silent one | No "not found" in 40 s, and the key is there once the former leader starts | `TestReplicaWhoseFilesWereOverwrittenWaitsForASilentReplica` |
| `empty-duplicate-pause` | The duplicate stays rejected | It is restarted, and registers. The cells are healthy | `TestNodeRegainsItsNameFromAnEmptyDuplicate`, `TestCellsReuniteTheVotersOfTwoProcessesWithOneName` |
| `export-slots` | An account's fourth export is refused | Another account's export ends at once | `TestFewAccountsCannotHoldEveryExportSlot` |

## The new tests

Six scenarios had tests only of their parts. Each new test failed with its protection removed.

| Test of | Fails without |
|---|---|
| The pause and the restore window (three tests) | The newest settings in the recovery's first entry |
| The restored source | The dispute's wait for the backup of the destination |
| The unfinished copy | `CheckCompleteCopy` |
| The replaced control cell | All five of: the fence of calls, the fence of replicas, the leader's check of epochs, the map quorum, and the node's check of its map. It still passed without all but the fence of replicas |

`TestRecoveredCellKeepsAPauseThatItsSurvivorMissed` passed without the newest settings, and is deleted. It stopped the control cell, after which the
[release limit](../release-limit.md) withholds garbage anyway. My first replacement passed too, because the returning control cell repeats the pause. The
final tests poll every 10 ms from before the recovery until after that return, and one lets only the discarded replicas store the pause.

**A limit.** The control cell adopts a pause in its next round. If the only replicas that have it are destroyed before that, the pause is
[lost like their other writes](recovery-retention.md). A test that destroyed them at once showed this; it now waits 3 s, as the case does.

## Races in the cases

| Case | Race |
|---|---|
| `archive-undoes-pause` | Its bug lasted only until the control cell's next round. On 2a452cb, one collector at 100 ms missed it in its only run, and eight at 10 ms showed it in 5 of 5 |
| `restore-on-reserved-nodes` | It is inconclusive if `maintenance begin` comes after the restored cell has its voters, because the guard then rightly refuses. Alone, it passed 8 of 8 times on 4067338, and 5 of 8 on f1a6553. The copy holds the downloads until the reservation |
| `gateway-collector-stall` | It needs five uploads between their label and their commit when the cell fails, and had too few in all 8 attempts of one run on a tmpfs. The copy fails conditional PUTs, whose labels stay; it passed with 13 labels |
| `control-leader-address-changes` | The moved node won none of 12 elections in 3 of 6 runs, on 6d4c551 and on 62a1d4b2 alike. The copy moves the current leader, and passed 6 of 6 |

## Whether the copies detect their bugs

The present copies were not run against 2a452cb. Earlier copies of the eleven cases that 6d4c551 left without a verdict were, with similar
adaptations, and each showed its bug:

| Case | Result with 2a452cb |
|---|---|
| `archive-partial-export` | 25,091 of 30,000 objects lack parts |
| `archive-undoes-pause` | 10 locations are delivered during the pause |
| `recover-disables-backup`, `recover-revives-freed` | 10 keys reference freed locations |
| `known-j1-old-disk` | The PUT is lost |
| `control-recover-forgets-cell` | 9 of 20 buckets are unreachable |
| `cell-id-reused` | 10 of 24 buckets are unreadable |
| `two-owners` | Two owners, and two wrong reads |
| `empty-against-plan` | The bucket is unavailable, and the plan omits it |
| `empty-duplicate-pause` | The cells are not healthy after 45 s |
| `export-slots` | Another account's export has not ended after 90 s |

At a7aae22, all 160 cases passed in one run: 100 unchanged and 60 adapted.
