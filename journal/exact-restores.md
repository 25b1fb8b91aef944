# Restores that happen once and are exact

**Problem.** An audit of the first backup release found restores that lost data and exited 0. A delayed request repeated
a finished bucket restore and deleted 20 later writes. A disabled backup, and a cell that had missed a longer window,
restored references to freed locations. A plan filled a disk and hung. None of the rejected options below was built, so
their costs are arguments.

## Once

The first release relied on the directing node to start no attempt after its caller had gone. That cannot stop a request
that is already on its way, and a lost reply made the command itself repeat the restore.

| Option | Result |
|---|---|
| A random ID among the cell's retry results | They expire. An operator who repeats the command gets a new ID, and the first request can still arrive afterwards |
| The caller's wall time as the ID | One wrong clock blocks later restores, or admits old ones |
| The span time of a committed entry as the ID, and one record per bucket | Chosen. One number identifies a restore, orders it and gives it a deadline. It costs one more call |

A resumed restore had the same bug on a smaller scale: it compared the present bucket with the earlier state, and so
removed every write since its first attempt.

| Option | Result |
|---|---|
| A stored cursor | Removing a latest version promotes another to a storage key behind the cursor, and writes ahead of it are still removed |
| Skip versions that are newer than the start | An unversioned object has only a wall time, which an import or a wrong clock can set to anything |
| Compare with the state at the first step, read from the backup | Chosen. It needs a second partial store, and fails if the backup lacks that step |

The record is in the release keyspace. A new keyspace or a longer bucket record would need a protocol version, and a
move to a cell of the previous release would have to drop the record.

The property test missed `UpdateObjectLocation` because its model has no such mutation. The update of a part leaves the
version's row unchanged, so the comparison now reads the parts of every multipart version.

## No freed location

The earliest restorable time was computed once, by the node that ran the command. It was wrong for any cell that got the
change later, and for any bucket that passed through such a cell.

| Option | Result |
|---|---|
| Each cell raises the time when it gets the change | A move must carry it, and it compares the clocks of several nodes |
| Refuse a change unless every cell answers | `garbage pause` must work when cells are down |
| The bucket stores its newest delivered garbage chunk | Chosen. Chunks and versions share one sequence, so a state is safe if its last sequence is at least that chunk. It costs one row per bucket and page of garbage |

The row was later removed. The bucket record keeps the same chunk for imports, and never lowers it.

That region-wide time was also too strict: a longer window made a cell unrestorable that had been lost for longer than
the old window, although it had delivered nothing since. `cell restore` now uses the time at which backup was enabled.

A region restore can ask only the store, so the store is marked before garbage is released. Marking it in the background
would leave a returning store unmarked if the region is lost first. The command is therefore refused until the operator
abandons the store by name. Marks are never overwritten or deleted, which suits Object Lock.

## A full disk

Pebble retries a failed flush forever, and neither its write stall nor an ingestion's wait for a flush can fail. The
store had avoided one such wait by flushing first after a range deletion. A point tombstone or a key inside the table's
bounds causes it too.

| Option | Result |
|---|---|
| Track the bounds of unflushed keys, and flush first | Adds comparisons to every write, and a flush for most tables in a busy cell |
| Abandon the waiting goroutine | The database cannot be closed safely |
| Fail the store, and give the retried flush a file that discards its data | Chosen. The store already treats metadata so, and the rule for range deletions is gone |

On a tmpfs with 130 MiB free and a reserve of 64 MiB, the plan for a bucket of 300,000 versions with 600-byte locations
failed after 0.13 s. It left no file, and no node reported a full disk.

## Deliveries that a recovery forgets

`cell recover`, `cell restore` and `cell recreate` can lose the record of the last deliveries. A cell that had missed a
longer window then restored a freed location, and the command exited 0.

| Option | Result |
|---|---|
| Raise the region's earliest restore time at the recovery | Not built. It shortens the history of every other cell, and `cell recover` runs without the control cell |
| Mark all deliverable garbage as delivered at the recovery | Not built. A recreated cell has no garbage records |
| Read the window at the end of each lost incarnation's backup | Chosen. No leader delivers past that end minus its window, so it needs no new state. A bisection of the stored routing maps finds the bucket's earlier cells |

If the lost incarnation's last segments are deleted as well, the bound is too early by their duration. The
[high-water mark](backup-marks.md) now gives the exact one.

## Enabling a backup again

A test failed in 7 of 40 runs on a loaded machine: `backup enable` after `backup disable` exited 0, and a restore then
refused the backup because it ended where it was disabled. A leader identified its progress by the URL. For up to a
second after the backup was disabled, it still had the earlier interval, and reported that for the same URL. The
progress now includes the time of the activation.

## Copies of copies

After restores from A to B and from B to C, `garbage resume` in C retired only B's backup, although A's references the
same locations. The settings now list every earlier source, and the command retires all of them. In the other direction,
B's backup counts as retired while A's is, because another copy of A may have freed those locations.

## Plans beside older nodes

The plan of `cell restore` asks other cells for the buckets that have moved into the lost one. Nodes of 4b33124 refuse
the field of that request, and the plan then omitted those buckets without a word, as it did for an unreadable cell. It
now asks again without the field, and says so if it still cannot name all buckets.

## A mark without its command

A command that marks the store and then fails cannot remove the mark, because a cell may have committed its settings.
The region must not remove it either: a restored copy can have written it before it freed locations. So the control cell
reports it, and the operator decides.
