# Four more ways past a standby's hold

**Found by** an independent tester of clients, on the first version of [the hold](lagging-standby.md). None needs a fault but the third.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| In a chain from A to B to C, A freed a location that C referenced | C's hold was in B, which frees nothing | The replicator from A to B confirms a mark only once no hold in B covers garbage from before it. A cutover to B gives A a hold for a lagging C, and releases it if C catches up within 15 s | `TestOwnerFreesNoLocationOfTheStandbyOfItsStandby`, `TestFollowersOfAChainLetTheOwnerFreeItsGarbage` |
| After a change of settings each run repeated its writes, and a deleted version returned with freed bytes | The batch stored a checkpoint, so the later cursor counted as stored | The flag is cleared where the cursor advances | `TestRunAfterAChangeOfSettingsStoresItsCursor` |
| After `cell recover`, the gateway freed a write that only the standby had | Only `FetchGarbage` read the holds | `ResolveLocation` answers `PENDING` for another history, until each hold has confirmed a mark of the present one | `TestLostWriteIsHeldUntilTheStandbyHasCaughtUpWithTheRecovery` |
| An import ended the hold in all partitions but the first | They took it for a deletion | No deletion ends a hold | `TestHoldOutlastsItsBucketUntilItIsReleased` |

The same tester found that a follower which was interrupted across its source's deletion never applied the last deletions,
because an attempt needed the source. A running follower now claims the standby again and reads the feed to its end:
`TestFollowerAppliesTheLastDeletionsAfterAnInterruption`. A new command still refuses an absent source, and the hold keeps the bytes.

**Wrong guesses for the chain.**

- Refusing only the promotion of C left its reads without bytes.
- "Confirm when B has no held garbage" never holds under a steady load, and a mark in memory never gets confirmed by single
  runs. So the checkpoint stores one pending pair of marks, by the hash of each partition's first key.
- After a cutover from A to B, A kept the hold of a third standby that then followed B. That stopped B's garbage for ever through
  the replication back to A. A hold in the destination was then ignored if the source had one with its name.
- That was wrong too, as a tester's random sequence of commands showed: a standby that had moved from the owner to a lagging standby
  referenced locations which its earlier hold had passed. A hold is now ignored only while it is inactive: from a demotion or its
  creation by a cutover, until its own replicator calls. `TestEarlierHoldInTheOwnerDoesNotReplaceThatOfAChain` shows it.

**Cost.** One more read of the destination for each advance of a hold. In a chain: one more write per partition of B, and up to
90 bytes per partition in the checkpoint. A stopped C stops A's garbage, and `status` reports that in both regions.

**Not fixed.** The grace period counts from the source's change, so it protects no download that began in a standby which lagged by
more than that period. The manual states that.

## Six more, from an independent tester of these fixes

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `--overwrite` from a promoted standby made a former source free the new owner's bytes | The claim ended that standby's hold, and only an owner dropped its garbage | A claim that ends a hold drops the garbage | `TestFormerSourceFreesNothingThatItHasHeldForItsNewSource` |
| A partition whose split a recovery had forgotten freed the standby's bytes | Its repaired record had no hold | The state of a split bucket names the holds, and a recovered partition adopts them | `TestRecoveryThatForgetsASplitKeepsTheHold` |
| The middle of a chain lost a write, and the owner freed it | Its removal left no garbage there | A hold that has not advanced since a recovery counts as held garbage | `TestRecoveredBucketHasHeldGarbageUntilItsStandbyHasCaughtUp` |
| A recovered standby was promoted with freed locations | `isHeld` outlasted the recovery | It holds only in the checkpoint's histories | `TestRecoveredStandbyIsNotHeldUntilItHasCaughtUp` |
| The `release-hold` that `delete-standby` printed exposed the end of a chain | The advice ignored the deleted standby's own holds | The command names those standbys instead. An operator who releases the hold anyway still exposes them | The tester's script |
| Every run exited 1 once a `null` version had kept its write ID and got another time | The standby stores such a version without its own write ID | The replicator removes that entry and repeats the call | `TestStandbyCopiesANullVersionThatGetsAnotherTime` |

## recovery-loses-hold

A recovery to a time before a source's first hold loses it. The replicator was then refused before it created one, so a running follower
left the standby's only copies without protection. It now creates the hold before that comparison: `TestRefusedRunRestoresALostHold`.
Without a run inside the grace period the bug remains, with an expected failure.

A fix is left to try, and was not built: the control cell could list the buckets with holds, like the [handovers](lost-demotion.md). Each
first copy would then need the control cell, and beyond the list's 256 names a recovery would stop the garbage of whole accounts.

In a later check, `TestStandbyCopiesANullVersionThatGetsAnotherTime` failed without the repeated call, `TestCertificateOfOneAccountHoldsGarbageAndCutsOver` without the creation of a hold, and
`TestFollowersOfAChainLetTheOwnerFreeItsGarbage` without the release after a cutover (it passes if pending marks are never confirmed, which `TestOwnerFreesNoLocationOfTheStandbyOfItsStandby` detects).
