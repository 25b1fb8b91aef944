# A cell recovered during an upgrade stayed on one replica

Found by an independent tester of recoveries, on real processes. A cell was recovered from its replica in the only upgraded rack.
With every node running, it still had one voter 75 s later.

## Cause

A leader raised the protocol version to the lowest among the members, and the recovered cell had one member. Unless the control cell
added a learner first, no node of the other racks could then get a replica.

## Fix

A cell raises its version only while it has the region's number of voters, which it reads from the routing map, and at least three.

| Option | Decision |
|---|---|
| Wait for every node of the region | Rejected: one dead node would hold back every cell |
| Count the nodes that the map lists for the cell | Rejected: the map follows the members within a second |

## Cost

An incomplete cell uses the previous version's encodings until it is repaired. A cell that had version 4 before its recovery keeps it.

## Test

`TestOnlyACompleteCellRaisesItsProtocolVersion`.
