# Two of six data nodes do not restart a cell

An independent tester of recoveries ran six data nodes in three racks, with the control cell on three of them. After a power loss, one rack and
the control cell's nodes stayed down. The two cells with two running voters served nothing for 100 s. The previous release serves them.

## Cause

The [witness quorum](witness-roles.md) counts silent data nodes even if they host the control cell. Only one of five witnesses answers.

## Why the wait stays

Take a cell on A, B and C, and the control cell on A2, B2 and C2, in the racks of those letters.

1. Power fails at time t. Only B and C start.
2. C and C2 lose power at t, and B's disk is snapshotted at t. A and B acknowledge writes for any length of time, as they must with one rack
   down. Power fails, and B's disk is reverted in place. Only B and C start.

B and C have the same bytes, inodes and disk serials in both runs, and hear from nobody else. Clocks do not help, because the outage of the first
run can last as long as the second run. Any design that serves in the first run therefore serves in the second, without every write since t.
Safety and availability conflict, and the cell waits. A or B2 reveals the rollback when it starts.

Skipping these witnesses for a replica whose storage ID is unchanged was considered. [Copied files](copied-files.md) would still wait, but the
second run would lose its writes. The quorum does not exclude every rollback in place either; it keeps a witness in B's own rack wherever
that rack has a second data node.

## Remedy and extent

Start the other data nodes of the two running racks, with empty data directories if their disks are destroyed, or the cell's third node.
A region with control-only nodes, or with three data nodes in each rack, restarts without one rack and the control cell.

## Tests

`TestSilentDataNodesOfTheControlCellCountAsWitnesses` is the second run. `TestRacksOfTwoNodesRestartOnceTheirWitnessesAnswer` is the first,
as an expected failure, with the remedy. `TestRacksOfThreeNodesRestartWithoutOneRackAndTheDataNodesOfTheControlCell` shows the extent.
