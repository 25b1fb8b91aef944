# Moves ignored a destination's missing voters

Independent testers of the control plane and of the operator's tools found two faults.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A bucket moved to a recovered cell with one voter, and the source deleted its three copies | The checks counted unhealthy voters, and not missing ones | A cell with fewer than three voters acknowledges no batch. The choice of a destination counts missing voters | `TestMoveWaitsForADestinationWithOneVoter` |
| `cell remove` waited for a cell under maintenance, although two others were healthy | It chose the smallest cell, whatever its health. So did the balancer | Both choose only cells with all their voters | `TestCellRemovalAvoidsADestinationThatLacksAVoter` |

A check in the control cell alone would miss a recovery during the move. An addition or removal of cells that can start no
move now names what it waits for.

**Cost.** A move into a recovered cell waits for its repair.
