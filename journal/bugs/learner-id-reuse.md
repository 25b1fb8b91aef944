# One learner ID was created in two data directories

**Case:** `learner-id-reused`.

An independent tester of node identity started a node on two empty disks in turn, with a power loss during the first rebuild. Both
got replica 4. When the first disk returned, it voted as that replica, and 5 acknowledged objects were lost.

## Cause

A leader created a learner whenever it had no match index for it, as after any election. Witnesses keep their records by directory, so
neither directory refuted the other.

## Fix

The cell commits the ID of the node's data directory in the learner's member record before it creates the learner. Another directory gets
a new replica ID.

The first attempt kept that record in the leader's memory, and gave a new ID to every missing learner of an earlier term.
`TestPowerLossBetweenStorageOperations` failed, because a power loss alone then consumed a replica ID.

## Cost

One more call and one more commit for each rebuild or relocation. A leader of an earlier release preserves the field, and ignores it.

## Test

`TestLearnerIDIsCreatedInOnlyOneDataDirectory`.
