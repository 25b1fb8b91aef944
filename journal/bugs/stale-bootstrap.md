# A paused control leader recreated a lost voter with an empty log

**Cases:** `stale-bootstrap-loses-write`, `stale-bootstrap-duplicates-cell`.

An independent tester of cell membership paused the control leader just before it created a cell, and resumed it after its
successor's cell had served. A node with a replaced disk recreated its first replica ID and elected a lagging voter, and two
acknowledged writes were lost. Nodes from which the cell had been drained formed a second Raft group.

**Cause.** `BootstrapReplica` created a voter whenever the node had none. Only the leadership check at the start of the
round showed that the cell had never served.

**Fix.** A node never creates a first voter that can have existed before.

- The order names the boot ID from the report that preceded the leadership check. That excludes the replicas of every later
  process, whatever its disk holds. `init`, `control recover`, `cell restore` and `cell recreate` send it too.
- A process remembers the highest incarnation of each cell that it has hosted, which excludes a replica that it has deleted.
- A pending cell of which only some nodes have a replica gets a new ID. Another can have voted and lost its disk. Only the
  leader of the failed attempt repeats it, and only to the same processes. The first version always took a new ID, and so
  would never have finished on a disk that needs longer than the call's timeout.

**Options.** Refusing a cell that the node's map lists misses a wiped node, which has no map yet. A second leadership check
only narrows the pause. Storing the boot IDs in the control state would keep the ID of a partly created cell, at the price of
a stored field.

**Cost.** A creation that a restart or an election interrupts uses up a cell ID. A node that restarts during `init` or a recovery fails that
command, which can be repeated. An order of a leader before protocol version 6 has no boot ID, so only the second rule
applies to it.

**Tests.** `TestNodeRecreatesNoFirstVoter`, `TestPartlyCreatedCellKeepsItsIDOnlyForTheSameProcesses`, and
`TestGuardWithFormerMembersLostDisksAndPausedLeaders`, which fails on cc5e1e73
with 12 of 12 seeds, 6 of them through a lost write.
