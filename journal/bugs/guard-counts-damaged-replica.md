# The guard counted a replica with known damage as available

Found by an independent tester of the operator's tools. With voter A reserved, a scrub found damage in the leader B. `node remove A` was
accepted, and the cell stopped when B read the damage. Before that, the term rose by up to 200 in a minute.

**Cause.** Since [a damaged replica keeps running](scrub-majority.md), it looked healthy to the control cell. B gave its leadership to A,
ignoring the permit, and the control cell moved it back, ignoring the damage.

**Fix.** The control cell's observation marks a damaged voter as unhealthy, as it does a full one. That covers the guard, drains, waves
and every choice of a leader. A damaged leader skips reserved voters, and full ones, which would also return the leadership.
`cell_damaged` names the voters for which the rebuild waits.

Marking the replica in the status itself was rejected: `maintenance end` would wait for a rebuild, and the problem would be listed twice.
Copying it to another node during the maintenance was not built; its rebuild starts when the reservation ends.

**Cost.** The other voters of a cell of three cannot be reserved, drained or removed until the rebuild. A lost one is still repaired.

**Tests.** `TestGuardDoesNotCountADamagedVoter`, `TestDamagedLeaderTransfersToNoReservedVoter`, `TestLostVoterIsRepairedBesideADamagedOne`.

## Regression: a dead voter could not be drained

**Found by** an independent tester of the fixes (`damage-blocks-dead-node-drain`). The rebuild of the damaged voter waited for the dead one,
whose drain the guard refused because of the damage. Only the automatic repair ended that, after its delay.

**Fix.** A drain is accepted for a serving cell whose selected voters are all unreachable. It makes the same replacement as the repair.

Accepting the removal too was rejected: it permits destroying the node at once, and a node that is only down may have the copy that the
cell needs when the damaged voter stops. Its refusal names the drain, after which it is accepted.

**Cost.** One more command. **Test.** `TestLostVoterIsDrainedBesideADamagedOne`.
