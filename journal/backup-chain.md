# A backup as one verified chain

> **Superseded in part:** the pace of the checks and the first three open cases, by [backup-marks](backup-marks.md).

**Problem.** The [first backup](continuous-backup.md) trusted names. With one segment deleted, `init --from-backup`
exited 0 without 716 of 730 objects. A clone of the data directories wrote into production's backup, and a
`bucket restore` then deleted 123 of 150 objects. Under random faults, 5 of 120 restores met a gap. No damage showed in
`status`.

## Choices

None of the alternatives was built, so their costs are arguments and not measurements.

| Question | Chosen | Alternative, and why not |
|---|---|---|
| Where links live | In names: writer, size, hash and the predecessor's hash | In the content, a check would cost one GET per segment instead of one LIST per 990 |
| Directory of segments | Volumes of 990 | One directory has 1.3 million names after 15 days, and a file system reads them all for each page. Directories by index have no useful size, since cells log 0.25 to thousands of entries per second |
| Is this backup mine? | The cell's state lists its writers and where each one's term ended | Comparing the last segment with the log fails once a busy clone has truncated its log, which then looks like a gap. Terms alone are equal in both copies |
| A clone of an idle cell | After a restart of all members, wait until a running original must have uploaded | A conditional PUT picks one winner, which can be the clone |
| A clone of a stopped region | Inode numbers of the replicas' directories | Addresses and host names are equal in an isolated clone, and change in ordinary deployments |
| Two copies have written | Both stop and report | The winner could delete the other's files. Every rule for the winner had a schedule in which the clone deleted production's |
| A new member leads, and its log starts after the backup's end | An older member uploads those entries | Delaying the promotion trades redundancy for the backup whenever the store is down |
| A drain replaces every member | The last one with unshipped entries waits | Waiting in every replacement would stall all drains during an outage of the store |
| A truncated last segment | Restore, name the loss, exit 1 | A refusal delays a region for a second's writes. Exit 0 hides a loss |
| An unmounted directory | Only `backup enable` creates the region's directory | A marker file is absent from existing backups |
| How much each check lists | The newest chain, and three earlier intervals | A whole day is about 150 requests per cell and check, four times the uploads, and that damage cannot be repaired anyway |

## What went wrong

| Symptom | Cause | Change |
|---|---|---|
| Some terms had no backup, with a lag of 0 | The leader's tasks start just before the replica serves, and one took that for the end of the term | It waits. The lag grows without any progress |
| A member that is 64 MiB behind made the leader truncate unshipped entries | One limit applied to the minimum of both needs | The backup's need is checked alone |
| The scrub sent 653 GETs for 240 PUTs | Its pause was a multiple of its duration, which was almost 0 within the limiter's burst | The pause doubles |
| A clock that was an hour ahead for 2 s left no restorable time, and could expire the window | Snapshots became due, and expired, by differences of wall times | A clock that goes back causes a snapshot. Expiry counts no interval as longer than usual |
| That snapshot, if the clock is the wrong one, would serve restores to times that had already passed | Two chains then pass the same time | A restore takes the chain with an entry closest to its time |
| A restore just after `cell remove` was refused as if for a gap | The stored map still named the cell | A backup that ends early can still name the next owner |

## Measurements

Six data nodes and three cells shared one busy machine. For 4 minutes, nodes were killed, wiped, paused and drained,
and the whole region was restarted. Half of the faults came with 8 s without the store. Then 120 restores were planned
at evenly spaced times. Each row is one run.

| Build | Faults | Refused |
|---|---|---|
| Before | 50 | 4 |
| After | 53 | 0 |
| After, starting with a rolling upgrade; 160 s | 13 | 0 |
| The same for 4 minutes | 30 | 3 |

In the last run, one cell lost two disks and its third replica was rebalanced within 17 s, in which outages allowed no
upload. No copy of those entries remained. An earlier run of the new build met the first bug above.

With the default window, a truncated snapshot file and a deleted segment were repaired after 33 s.

## Left open

- A copy of whole disks takes over the backup of an original that is stopped.
- Deleted last segments of a lost cell look like lag.
- One cell without any intact snapshot blocks the restore of its region.
- A clock jump that starts and ends within one segment causes no snapshot.
