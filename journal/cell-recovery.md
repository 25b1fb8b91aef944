# Recovering cells and the control cell

## Problem

A move is safe because neither cell forgets a committed transition. `cell recover` breaks that assumption. Two tests on simulated
nodes (`internal/node/lost_move_test.go`) cut one replica off during a move and then destroyed the other two:

| Recovered cell | Result before the fix |
|---|---|
| Source | Two owners. A new client listed the bucket without a key that the destination had acknowledged. |
| Destination | No owner. Every call timed out between two `WRONG_CELL` answers. |

## Options

| Option | Decision |
|---|---|
| Refuse the recovery while a move runs | Rejected: the move can have ended long ago, and the survivor does not know of it. |
| Take the spans from the routing map | Rejected: a wrong map would delete data, and a client that holds a handoff proof can activate the destination after the map was read. |
| Let the control cell repair ownership afterwards | Rejected: the old owner answers until then, and recovery must work without the control cell. |
| Let the command cancel the moves of all other cells first | Rejected: it needs every other cell to serve, but cells that share nodes lose their majorities together. |
| Start with each doubtful span in dispute, and let the new leader resolve it with one other cell | Chosen. The command still makes one atomic write, so a dry run is exact. |

The plan is computed from the survivor's state as of its last log entry, not from its store, which can be a whole flush behind.

## What the model found

`recovery_model_test.go` runs the production transitions on three cells. It stops cells at random, and recovers each from any earlier
state of its incarnation or from none. The first design passed the scripted tests, and failed 288 of 100,000 seeds.

| Finding | Change | Failing seeds afterwards |
|---|---|---|
| A deposed leader revoked a move that began after its successor had resolved the dispute | The leader confirms its leadership after it reads the peer | 67 of 50,000 |
| A peer's state was used after that peer had been lost and recovered | The model excludes it: the read and its commit are milliseconds apart | 138 of 120,000 |
| A second recovery ignored what the first one knew | Other cells' disputes count as evidence | 7 of 120,000 |
| An empty owner passed a span to a cell with an old copy, which was then lost again | It is an offer, which returns unless the peer records it | 1 of 120,000 |
| A cell with an open dispute had no reachable replica while its peer was recovered | The model excludes it, and docs/recovery.md warns of it | 0 of 200,000 |

The first guess was that the latest epoch should always win. In a region of three nodes one lagging node holds the survivor of both
cells, and that rule deletes the only copy of the bucket in favor of an empty span. Hence the offer.

An `outdated` copy gets the source's cell time but not its span's offset, which only the lost proof holds. For a bucket that had
moved before, this shifts the end of its garbage grace periods.

## A cell without replicas

| Option | Decision |
|---|---|
| Give its spans to other cells | Rejected: nothing would stop old replicas that return, since their cell has no newer incarnation. |
| A new incarnation of the same cell, placed by the control cell | Chosen |

Only the lost replicas knew the latest incarnation. Recording it in the control cell misses a recovery that ran while the control cell
was down, and a wall clock can be wrong, so the number is derived from the version of the routing map.

Three old replicas that return together have an old map, and would find only each other. A node now fetches a newer map from its
witnesses before it admits its replicas, and a leader probes nodes that only the map lists. Putting the incarnation into the map
would also stop replicas that cannot reach the new ones. It was rejected because one wrong map could then stop every cell.

## Settings of the control cell

`control recover` resumed a paused automation and refilled drained nodes. Storing the settings in every cell would take one log entry
per cell for each change. The routing map is already versioned, persisted on every node and spread by gossip, so it now carries them
as opaque bytes. Progress is left out, so only an operator's command or the end of an operation adds a map version.
