# Losses that a backup cannot show by its links

**Problem.** A [chain](backup-chain.md) shows a missing file only if a later one refers to it. A review found restores
that still exited 0: with the last segments deleted, with the newest routing map deleted, and from a backup that a copy
of the disks had continued. With more than a window of segments deleted, the restored state referenced freed locations.
Except where a table has numbers, the rejected options were not built, so their costs are arguments.

## The end of the log

| Option | Result |
|---|---|
| Compare each cell's end with the others' | Kept, and now a refusal. The latest end replaces the median, which hid a stalled majority; a wrong clock now causes a refusal. It misses a region of one cell, and a deletion in every cell |
| Overwrite one object with the end | A deposed leader's late upload lowers it |
| An empty blob whose name is the end, after each segment | Doubles the PUTs |
| The same after every tenth segment | Chosen: 10% more PUTs. The last 10 s can still be deleted unnoticed |

Since those 10 s look like lag, `init --from-backup` prints the end of the restored log.

`backup verify` had its own list of region-wide checks, and so passed a backup with a cell that ended early, which the
restore refused. Both now call one search.

A mark alone would leave those 10 s, and any time in which marks fail, open to freed locations. So the mark also holds
the time up to which garbage is released, and the leader delivers nothing newer until the mark is stored. The bound is
then exact, also for a cell that missed a longer window. It is in cell time: a wall clock that is a year ahead for a
second would otherwise block restores for a year. Garbage is up to 10 s later.

## The newest map

Cells could record the version that they know. But a move changes the version, and the control cell uploads it a second
later, so nearly every large region that is lost during moves would be refused. Cells therefore record a version only
after 15 s, which shows failed uploads. The control cell records each uploaded version at once, which shows a deletion.

## A copy of whole disks

Nothing on the disks or in the store tells such a copy from its stopped original. Machine IDs are copied with the disk,
and a machine's hardware IDs change in ordinary deployments. We first concluded that no evidence exists, and overlooked
the disk's own serial number, which follows the data through a replaced machine and not through a copy. It is now mixed
into the inode number. One run each, with an ext4 image that was copied while its three nodes were stopped:

| Evidence | The backup after 20 s of the copy | The original then |
|---|---|---|
| Inode numbers | Continued by the copy | `backup_diverged`; `bucket restore` is refused, and `backup verify` fails |
| With serial numbers | The same bytes | Continues it, verifies it, and restores a bucket from it |

That run used loop devices. The attributes of NVMe, SCSI, RAID and LVM were tested only in a replica of sysfs.

The comparison also had a false alarm, which new disks would have made common. If the directories are moved one at a
time and the leader's is the last, the next leader finds every ID changed, and the backup stopped. A leader that has
followed the last writer now skips the comparison.

Without serial numbers, the first evidence is the return of the other copy. The situation is then symmetric: an old
copy that is started beside production sees the same.

| Option | Result |
|---|---|
| The second copy only reports | A later restore silently gives the first copy's writes, or those of different copies in different cells |
| Its record stops the first copy's uploads | Any old copy could stop production's backup |
| Restores end at the fork | An accepted restore of production would return to the day of the copy |
| Its record stops expiry, and restores name it | Chosen. A wrong record costs storage and one confirmation |

## Checking the whole window

A day at the default interval is 86,400 segments. Each check had listed three of its 24 intervals. One run on a
directory store, with 24 intervals and half an hour of newer log; the requests exclude the 5 for the newest chain:

| Option | Requests per check | Time |
|---|---|---|
| Follow the links of every interval | 250 | 1.4 s |
| List everything, and follow links only after a change | 91 | 1.1 s |
| Merge old segments, and follow every interval | 164 | 36 ms |
| Both, as chosen | 5 | 21 ms |

The first three grow with the window, to thousands of requests for 15 days. The merge read 86,219 blobs once, which the
scrub had done before, and left 2,157 files. It uploads the log a second time, except for segments above 4 MiB.

A merged segment has the outer links of its parts, so no reader needed a second kind of file. A pack with an index would
need range reads, and one GET per pack for each search. Three cases limit a merge:

- Another volume can link to the middle of a run, after the late uploads of a deposed leader. Runs end there.
- A repaired first segment puts two branches into one volume, and a range of indexes would then delete a part of the
  other branch. Such a volume is not merged.
- A jump of the clock inside a merged segment would make a restore choose the wrong chain. Runs end there too.

No leader checked the backup of a removed cell at all. The control cell now does.

## Two mutants that survived by chance

Two planted bugs were assigned to the simulation, whose seed does not fix Go's scheduling. One sometimes survived. Both
now name unit tests. The simulation still runs, but no mutant depends on it for backups.

## Left open

- If disks without serial numbers are copied and the original never returns, a restore gives the writes of the copy.
- A store that is rolled back as a whole, marks included, looks like an earlier loss of the region. Nothing shows a
  deleted record of a retirement or a fork.
- Segments of layout 1 are not merged, so checks rotate through them until they leave the window.
