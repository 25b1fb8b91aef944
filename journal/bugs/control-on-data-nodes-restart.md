# Two of six data nodes do not restart a cell

An independent tester of recoveries ran six data nodes in three racks, with the control cell on three of them. After a power loss, one rack and
the control cell's nodes stayed down. The two cells with two running voters served nothing for 100 s. The previous release serves them.

## Cause

The [witness quorum](witness-roles.md) counts silent data nodes even if they host the control cell. Only one of five witnesses answers.

## The attempt

A build skipped the silent data nodes of the control cell after 10 s, unless a replica ran on [copied files](copied-files.md). It then ran the
tester's case of an old copy on real processes, in which only that copy and a lagging replica start.

| B returns on | With the wait | With the attempt |
|---|---|---|
| Copied files | Waits; nothing is lost | Waits; nothing is lost |
| Its own inodes with the old content | Waits; nothing is lost | 5 of 5 acknowledged objects are `not_found`, and a later acknowledged PUT is lost for good |

It also failed `TestSilentDataNodesOfTheControlCellCountAsWitnesses`. It exchanges an outage that has a remedy for lost writes, and was dropped.

## No design has both

Take a cell on A, B and C, and the control cell on A2, B2 and C2, in the racks of those letters. Require:

- **Rack loss.** While one rack is down, the cell acknowledges writes within a bounded time.
- **Restart.** After a power loss, the cell serves once B and C have started.
- **No stale vote.** A volume that is reverted in place never makes the cell answer without a write that was acknowledged long before the volume's node stopped.

In run 1, all nodes lose power at time t. At t + d only B and C start. By the second requirement they serve.

In run 2, rack C loses power at t, and B's volume is snapshotted at t. By the first requirement A and B acknowledge a write. Racks A and B lose
power, B's volume is reverted, and at t + d only B and C start. The write can precede that power loss by any time, because d is arbitrary.

A process depends only on its volume, its clock and its messages. A snapshot has the blocks that a power loss at t leaves, so B's bytes, inodes,
file times, reserved blocks and disk serials are equal in both runs. C's are too, because it was off from t. The clocks read t + d, and B and C hear
only each other. So they act alike in both runs, and serve run 2 without the write, against the third requirement.

The argument assumes nothing about the protocol. In particular:

- *Evidence that the disk is the same* is true in both runs.
- *A write quorum that meets the survivors* must include B or C. B forgets, and waiting for C breaks the first requirement.
- *A clean shutdown, a boot ID or a longer wait* can be equal in both runs too.

With more racks, further nodes start with B and C. By the quorum rule, four racks of two nodes wait too. The argument holds if those nodes are also off
from t in run 2, where A and B must still acknowledge, because a cell needs no other node. Any set of nodes without A that may restart the cell thus adds
runs to the [rollback in place](copied-files.md). Accepting two of four racks would add only runs with two racks down. It was not built, because it too
exchanges an outage for lost writes.

Only state outside the volume would help, such as a hardware counter or the backup store. A node is required to have neither.

The product keeps the first and the third requirement wherever B's rack has a second data node. Four of the six nodes are down here, so
every cell with a voter on B2 or C2 and one in rack A has lost its majority under any design. A control cell that is down while its nodes run blocks nothing.

## Remedy and extent

Start the other data nodes of the two running racks, with empty data directories if their disks are destroyed, or the cell's third node.
A region with control-only nodes, or with three data nodes in each rack, restarts without one rack and the control cell.

## Tests

`TestSilentDataNodesOfTheControlCellCountAsWitnesses` is the second run. `TestRacksOfTwoNodesRestartOnceTheirWitnessesAnswer` is the first,
as an expected failure, with the remedy. `TestRacksOfThreeNodesRestartWithoutOneRackAndTheDataNodesOfTheControlCell` shows the extent.
