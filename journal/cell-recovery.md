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
| A cell with an open dispute had no reachable replica while its peer was recovered | Excluded from the model at first: see below | 0 of 200,000 |

The first guess was that the latest epoch should always win. In a region of three nodes one lagging node holds the survivor of both
cells, and that rule deletes the only copy of the bucket in favor of an empty span. Hence the offer.

An `outdated` copy gets the source's cell time but not its span's offset, which only the lost proof holds. For a bucket that had
moved before, this shifts the end of its garbage grace periods.

## A second loss during a dispute

Without that last exclusion, 41 of 1 million seeds failed, at least 7 of them with two owners. The second cause below did not need
the excluded case: 200,000 seeds had been too few. Harsher schedules then found more. They have longer runs, and a control cell
that can skip 29 of 30 rounds.

| Cause of two owners | Change |
|---|---|
| The recipient of an offer was unreachable while the offering cell was recreated from a map without the offer | Refusal. A dispute has one peer, and any number of cells can be unreachable |
| A third cell recorded the activation of some keys of a move. The destination served those, and revoked the whole move for the others | An unfinished move is disputed as a whole |
| An offer stayed an offer after a recovery had found a later owner, and so returned with a higher epoch | A later owner ends it |
| A third cell's record of a move made it the peer, instead of the move's source | A known move takes precedence |
| A move that was announced during a dispute made its destination the peer | The source refuses to measure a span that it does not own |
| A lagging replica lacked an offer that its cell had accepted | Its dispute makes that cell the peer |

One attempt made things worse. To end disputes whose peer had forgotten the span, a recovered cell kept the records of every stopped
cell. That spread activations which both cells of a move could then forget, and the map followed them to a cell that did not own the span.

Afterwards the 200,000 seeds pass, and no seed of 4 million harsher ones has two owners. **Eight of those still end with an unavailable
span.** In the four that were read, a stopped third cell returned with a record or a dispute that the recovered cells had not seen.
Raising the source's epoch above that of a forgotten move should fix part of them. It is untried, because a `kept` move could then not
start again under its order. [A repair command](#spans-that-stayed-unavailable) has since covered them.

A test on real processes was then refused once just after it had started the named nodes. The likely cause is that calls
fail at once while a connection waits to reconnect. A survey now waits up to 1 s for that.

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

## Review of the second loss

An independent review found two faults that the model passes, because it checks owners and not data. A stopped source's outdated dispute made a recovered
destination give up a span that it had activated. And a replica that started between two surveys counted as destroyed, which gave its span a second owner.
Both are fixed and have tests.

## An invariant on data

Each owner in the model now acknowledges a write with every transition, which draws no random number, so old seeds keep their
schedules. A write counts as lost only when a destroyed replica held it and no reachable one does. No cell may delete the last copy
of any other write, serve a partial copy, or serve an empty span that its plan did not show. **917 of 10,000 seeds failed.**

| Finding | Failing seeds | Change |
|---|---|---|
| A recovered source made its destination discard a complete copy that was newer, or the only one. One lost cell suffices | 625 of 10,000 | `Revoke` turns such a copy into a dispute, and `Decide` waits for that |
| Of two copies, the latest owner kept its own even if it was older | 142 of 10,000 | Copies have a version: owner, epoch, incarnation and sequence. The offer goes to the newer one |
| The plan said `returned`, but the stopped source had finished the move, and the span ended empty | 19 of 10,000 | The plan shows the worse outcome unless a serving cell has the data |
| A dispute awaited the other cell of a move, and not a third cell with the only copy | 172 of 30,000 | `NextPeer`, which left 12 |
| A cell gave up its copy on a record that named a third cell, or a second recovery dropped `NextPeer` | 3 of 4 million | It reads that cell first; `NextPeer` is kept |

Activating the destination's copy directly would be less code, but a late request could then make a second owner. A dispute is safe
however late it arrives. The copy that is kept can lack its last digest comparison, like an `outdated` one.

Two cases are exempt from the invariant, and the docs list them. Ownership is still checked in both.

- The message that ends a move outlasts the loss and the recovery of its sender (131 of the first 10,000 seeds). The model then allows
  the loss of any write to those keys. It first skipped every check of their data, which hid that such a span can also end empty against its plan.
- A replica is lost while an earlier dispute of the key involves a third cell (the 12 above). Its writes then count as lost although
  another cell has them. Covering that needs disputes that await every cell, so any stopped cell would block them.

No seed of 4 million now violates the invariant or has two owners. With the review's first fault restored, seed 301,394 is the only one
of 400,000 that finds it, so `recovery_scenario_test.go` scripts its schedule. The second fault is in the survey, outside the model.

## Spans that stayed unavailable

All eight seeds had one cause: a third cell kept an epoch, in a record or a dispute, that the cells of the move had forgotten or
superseded. In six the map followed that record away from the owner. In two the dispute's peer could never confirm it, and one of
those had no owner.

| Option | Decision |
|---|---|
| The map follows only a cell's claims about itself | Rejected: it leaves the disputes, and the false epoch misleads the next recovery |
| Every dispute awaits all cells | Rejected: any stopped cell would block it, and a false record is not a dispute |
| The control cell repairs in each round | Rejected: it would serve an outdated or empty span without an operator |
| `cell repair-spans` compares all cells, and assigns an epoch above every claim | Chosen. It does not depend on how the claim arose |

Nine of 4 million seeds now end that way, and the repair brings each to one owner. A second model plants one false claim per key and
interleaves repairs with moves; it passes 200,000 seeds. Its first version also planted claims in the peer of an open dispute, which
gave two owners in 29 of 50,000 seeds: a dispute believes its peer's records. No schedule of recoveries has produced that state, so
the model no longer plants it. The command refuses two serving owners, since choosing one deletes acknowledged writes.

The command first planned from status reports. With the report of a deposed leader, it offered to make a healthy span `empty`. It now
reads each cell's spans with a linearizable call.

A test on real processes was refused once because the cell that it had just recovered was still starting. `cell recover` now waits for that.

## The garbage grace period

`cell recreate` failed in 7 of 8 series of up to 25 test runs, because the control cell copied that setting from a data cell only in its next round. `init` now
stores it, after which 100 runs passed. A rebuilt control cell still copies it.

## Reused version IDs

The independent check found 242 version IDs that were acknowledged both before and after a recovery, and a delete with one of them removed the newer write.

| Option | Verdict |
|---|---|
| A floor from the incarnation | Not built. Incarnations of different cells are not ordered, and a `returned` span resumes in a cell that was never recovered |
| A random jump at each change of owner or incarnation | Not built. It needs no clock, but a new field in each bucket record |
| **The wall clock in microseconds as a floor** | Chosen. Order still comes from the counter, so a wrong clock can only bring the reuse back |

A stored sequence now has 8 bytes instead of 1 to 4, as does the bucket generation in each garbage record. The cost in disk space and speed was not measured.

A clock that was once ahead leaves a bucket's counter above the floor, and the reuse returned. Such a bucket now advances in random steps.
A random offset per recovered cell was rejected: it puts counters ahead of correct clocks, and the bucket then moves to a cell with a smaller offset.

## Recovering a cell that was not lost

`cell recover` on a node that was only cut off lost about 900 acknowledged writes, and `cell recreate` on paused nodes lost a cell. The
operator's word was the only evidence. The command now needs answers from most of the region, and asks each of those nodes, and the command
line, to look for the missing ones. A paused process shows itself because its kernel still accepts connections.

| Way to bring back an archived replica | Decision |
|---|---|
| `Recover` with the archive as the survivor | Rejected. With survivors from earlier incarnations, 7 of 20,000 seeds of the model failed, 4 of them with two owners |
| Keep the current ownership, and refuse if the archive owned other spans | Chosen. It changes no owner |
| Export a bucket from the directory | Chosen too. It covers the refused cases, and lets an operator merge two histories |

The two exemptions from the invariant on data cannot be closed without disputes that await every cell. A leader therefore archives a
checkpoint before a dispute deletes a copy.

A source could still finish a move on an answer sent before the recovery, after the plan had relied on its copy. A timeout on the answer
does not bound the commit that follows, and an archive for every move would fill the disks. The recovery now reads each cell that has a move
with the lost one through a barrier, which waits for a deletion in progress and voids earlier answers.
