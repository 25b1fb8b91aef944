# A move that waits for a stalled store

**Cases:** `move-waits-for-store`, J22.

**Found by** the developers, who had listed it as a limit.

**Symptom.** A move does not finish while the backup store is full or unreachable.

## What no fix can cover

The bucket is served, and only the deletion of the source's copy waits. A source that still reaches the store would
upload that deletion. The end of no cell's backup would then have the bucket, so any bound on the wait loses it in a
restore of the region. Reporting the move as finished would only hide that the source cannot be removed. A shorter
window empties a full store.

*Failed attempt:* let the destination confirm after its timeout without a backup. In the simulator, with only the
destination's uploads refused, the move succeeded in 1.5 s. After a restore of the region, the bucket did not exist,
although it had been backed up before the move. With the wait, the same run restored it.
`TestSourceKeepsAMovedBucketUntilTheDestinationHasBackedItUp` passed with that bound, because it destroyed the
destination before the first timeout. It now waits until the source reports the wait, and a mutant checks that.
`TestRegionRestoreKeepsABucketWhoseDestinationCouldNotUploadForLong` is the simulated run, with a wait of 11 minutes.

**Test.** `TestKnownIssueMoveDoesNotFinishWhileTheStoreIsFull` has the expected failure.

## Reconsidered, and not attempted

A move could end for the control cell while the source keeps its copy, so that it would hold no slot and block no further move of its span. The source's record of the handoff
would then have to outlast later moves, splits and recoveries of that span, which changes the model of ownership.

The other waits of a move (`moves-wait`) also remain:

- **While commits take about 1 s.** The fence, the destination's last batch, the handoff and the activation are four commits in a row, so a write could not meet 5 s.
- **While a zone is down.** Every destination then lacks a voter, and a long copy would turn its catch-up into a snapshot; see [table-shipping](../table-shipping.md#degraded-destinations).
