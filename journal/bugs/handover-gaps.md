# A handover was missing, or stopped a bucket without a recovery

**Found** by an independent tester of the clients, before the [handover](lost-demotion.md) was released.

| Case | Cause | Fix |
|---|---|---|
| A cutover from a restored copy let a third region free the original's bytes | Only the bucket's role was checked | `RecordHandover` is refused until the copy's garbage is resumed. That first also refused the `--overwrite` of a restored former source, which must precede the resumption, so `is_overwritten` exempts it |
| A copy from before a cutover was resumed as a second owner | It compared only the source's released garbage | `garbage resume` adopts the listed handovers of the source's backup. Further unlisted ones make the locations unverified |
| The previous release's command cut over on new nodes | Only the client records the handover | A cell with protocol version 6 refuses its demotion, which has a checkpoint and no `if_revision` |
| Nodes of the previous release would ignore a handover | It was written for protocol version 5 | It is refused until every answering node and every cell has version 6 |
| A merge stopped all writes after an abandoned cutover | Two histories merge into a new one, which the handover does not list | That merge is refused until the next demotion |

A cell could require the handover itself in its settings. But `RecordHandover` deliberately waits for no cell, so each
demotion would be retried until the settings arrive. Raising the demotion count in the merge would hide the loss of a
running cutover's demotion.

**Cost.** No cutover and no `--overwrite` of an owner during the upgrade. A merge between a running cutover's read of the
histories and the arrival of its handover can still stop the bucket until `bucket promote`.

**Tests.** `TestRestoredCopyHandsOverOnlyWhatItOwns`, `TestReplicatorWithoutRevisionsDemotesOnlyAnEmptyBucket`,
`TestHandoverWaitsForTheUpgradeOfEveryCell` and `TestMergeAfterAnAbandonedHandoverStopsNoWrite`.

## Three more from the same tester and from a tester of the operator's tools

| Case | Cause | Fix | Test |
|---|---|---|---|
| A later partition that had lost a promotion stayed unavailable, and no command showed it | Its new revision came from its own sequence, below the adopted one | It first raises its sequence to that | `TestLaterPartitionPublishesALostPromotionAboveTheAdoptedRevision` |
| An interrupted cutover could not be repeated to a standby that had been recovered before it | Any recovery in an unlisted account counted | Only one since the source's demotion does | `TestCutoverIsRepeatedToAStandbyThatWasRecoveredBeforeIt` |
| Nor could one that the previous release had begun | Its checkpoint has no history IDs | They default to the first history | `TestCutoverOfProtocolV5IsFinishedAfterTheUpgrade` |
