# The witness quorum confused node roles

**Cases:** `control-on-data-nodes-quorum`, `drained-witnesses`, `dead-control-node-blocks-restart`.

Independent testers of node identity and of the control cell found three failures with one cause.

| Trigger | Result |
|---|---|
| The control cell runs on data nodes. Only an old copy and a lagging replica start | With 2 of 6 nodes up, 5 acknowledged objects were `not_found`, and a later PUT was lost |
| A drained rack is switched off. Power fails, and another rack stays down | 0 of 8 cells served after 100 s |
| A dead control-only node is repaired. Power fails, and a rack stays down | The cell was down after 95 s |

## Cause

A restarting node must not wait for nodes on which no cell may depend. The routing map did not name them, so the quorum took the
members of the control cell instead. That set can include data nodes. It omits drained nodes, and control-only nodes without a replica.

## Fix

The control leader records the control-only nodes in its state, which travels in the map. A silent witness is skipped only if it is
in that list and hosts no data cell. A node that is excluded from placement and hosts nothing is drained, and is no witness.

Skipping every silent node without a data replica would need no new state. It was rejected, because a spare node can be the only
informed witness in the rack of the old copy.

## Cost

Where the control cell runs on data nodes, the loss of those nodes and of a rack can now [prevent the restart](control-on-data-nodes-restart.md) of a cell that has a bare
majority. The map gets one more version after `init` or an upgrade. Until then, the members of the control cell that host no data cell are skipped.

## Tests

`TestSilentDataNodesOfTheControlCellCountAsWitnesses`, `TestRestartWithoutOneRackWaitsForNoDispensableNode` and
`TestCellRestartsWithoutOneRackAfterTheRepairOfAControlOnlyNode`.
