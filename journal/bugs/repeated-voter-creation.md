# A repeated creation gave one voter ID to two data directories

This was found in the search for other instances of [the reuse of a learner ID](learner-id-reuse.md), and reproduced on the simulated clock.
`init` is interrupted after a node has created its voter. The node starts on another, empty disk, and the resumed `init` creates the same voter
there. When the first disk returned, its replica elected a lagging one that lacked an acknowledged write. By the code, a retried `cell add` can do the same.

## Cause

The creation of a cell is repeated until a routing map lists it. No cell exists yet that could commit the directories of its voters.

## Fix

The directory that was left behind never received a map with that cell. A replica whose cell is missing from the stored map at startup
therefore loses its storage ID, and [waits for its peers like a copy](copied-files.md).

Adding the directory IDs to the region ID was rejected: `init` could then not resume after the replacement of a failed disk.

## Cost and limits

A node whose `routing-map` file is lost also waits for all peers once. If the first directory has caught up and the second then returns in
its place, only a reachable replica with the later writes reveals that, because witnesses keep their records by directory.

## Test

`TestDirectoryOfAnInterruptedInitWaitsForASilentReplica`.
