# Availability zones

**Problem.** An adoption test ran 12 racks in three zones and killed one zone: 11 of 40 cells stopped and 47% of the accounts failed, after `status` had
reported no risk. With one rack per zone, placement was safe, but a restart wave stopped a whole zone. A node that restarted in another rack stayed in
its old one, and only its log said so.

## One concept

`routing.Topology` maps a node to one domain per level, and says which levels are *protected*: racks always, zones if three can host the cell.
Placement, capacity, status and the selection of witnesses loop over the levels. The restart quorum counts the outermost protected one.

| Option | Result |
|---|---|
| Arbitrary label hierarchies | Not built. Nobody needs a third level, and each rule would need a setting |
| Count the zones of all nodes | Rejected. A control-only node in a third zone would make the rule unsatisfiable for data cells, and the witness quorum would need both data zones |
| A quorum of racks within a quorum of zones | Not built. Half of a zone's witnesses is the existing rule with rack = zone, so its safety argument carries over |

The old quorum counts racks. It fails when the lost zone has most of them, which the mutant `QuorumCountsRacksInsteadOfZones` shows.

## Getting zones into a running region

A node of 6d4c551 drops the zone field whenever it parses a map. It stores that map, serves it, and as the control leader rewrites the base map from it.
Later deltas never bring the field back.

| Option | Result |
|---|---|
| Each node registers its zone as it restarts | Rejected by reading: each node that is upgraded later starts with a stored map of the current version that lacks the earlier zones |
| Keep zones in the control state, whose unknown fields survive | Rejected: clients do not receive it |
| Publish all zones in one version, once every node reports one (chosen) | A node that reports a zone is upgraded, so no old node ever sees them. There is no region with some zones. A dead node blocks the step until it is removed |

The first version overlooked clients. A router that is upgraded after the nodes has a map cache of the current version without zones. A request now says
that its map lacks zones, and gets the full map.

The leader takes racks and zones from the reports of each round, not from registrations. A rack can change its zone only if all of its nodes are
evaluated as a set, and a refused rack no longer blocks a new address.

| A node restarts elsewhere | Result |
|---|---|
| It exits | Rejected: one wrong setting and a power loss would stop the region |
| Always apply, and let the balancer repair | Rejected: a wrong rack on every node would move all replicas to the last few |
| Apply unless a majority grows; otherwise report it and fail `maintenance end` (chosen) | The rollout stops at the first such node |

A member's rack in the cell's descriptor can now be stale, and would have refused valid repairs for good. The leader's check therefore uses the routing map.

Moves of the planner after a region of 12 racks gets three equal zones:

| Nodes | Cells | Cells that move | Moves for the rule | Further moves | Final overlap |
|---|---|---|---|---|---|
| 36 | 100 | 70 | 76 | 3 | 1 |
| 36 | 128 | 89 | 98 | 17 | **2**, on 8 cells |
| 42 | 128 | 93 | 101 | 9 | 1 |
| 999 | 8,192 | 5,781 | 6,241 | 0 | 1 |

The second row is the [Latin square that is 89% full](placement.md). Only the search of `init` solves it, with moves that gain nothing, and here each move copies data.

## While a zone is down

With three zones and three voters the rule alone forbids the rebuild. With five voters or four zones it does not, so repairs wait 30 minutes for a zone
in which most nodes are unreachable. "No node answers" was rejected as the condition: the first node to return would receive the replicas of all others.

A restore may use two zones while the third is down, because the alternative is a cell that stays down. A cell whose majority cannot leave a zone is repaired within it.

## Restart without witnesses

[No design fixes it](bugs/control-on-data-nodes-restart.md), so `init` evaluates the real quorum rule on its placement. An enumeration of 5 to 40 nodes in 3 to 12
racks showed that the first version refused erratically, such as 31 and 33 nodes in four racks but not 32. A rack whose only witness hosted the control cell
counted as silent. Nodes now take four witnesses in such a domain. It also refused five replicas on up to 38 data nodes with three control-only nodes, so the check
applies only where data nodes hold the control cell's majority. The largest refused regions are now 12 nodes with three replicas, and 19 with five.
Existing regions, and those that shrink later, are not checked.

## Readiness

`/readyz` failed on any leaderless replica, so 8 of 10 healthy nodes failed it. A purely local check would pass a node that is cut off from all others.
A leaderless replica now counts only while the node has just started, or has reached no witness for 10 s.

## Measurements

12 data nodes in 12 racks, 3 control-only nodes, 40 cells and 200,000 objects. Each zone was pinned to one core, and the generator to a fourth, on a machine
that other work kept at a load average of 100 to 1,200. Two closed loops reached 15,529 and 14,563 calls/s. Each fault lasted about 15 s of a 32 s run at 5,200 calls/s,
once in each zone. The partition left the clients connected to both sides.

| Fault | Failed calls | Longest outage of a cell, s | p99 of the run, ms | Other nodes ready |
|---|---|---|---|---|
| Kill | 0, 0, 0 | 0.42, 0.41, 0.43 | 175, 119, 127 | 10 of 10 |
| Pause | 0, 0, 0 | 1.18, 0.71, 0.87 | 171, 161, 164 | 10 of 10 |
| Partition | 0, 0, 0 | 1.44, 1.10, 1.63 | 447, 236, 396 | 10 of 10 |

After a power loss under load with one zone kept down, every cell served in 4.7, 3.5 and 3.8 s.

The first such power loss in `verify` never recovered. The harness was wrong: it undid unsynced writes with a truncation, which also freed the reserved blocks of
`log/synced`, so every replica counted as [a copy](bugs/copied-files.md) and waited for all of its peers. No earlier fault had kept a node down after a power loss.

Placement of 8,192 cells on 1,000 nodes, single runs:

| Layout | `PlaceRegion`, s | `FindRebalance` without a move, ms |
|---|---|---|
| 40 racks, before | 0.79 | 71 |
| 40 racks | 0.81 | 84 |
| Three equal zones | 0.69 | 72 |
| Zones of 500, 350 and 150 nodes | 0.60 | 63 |
