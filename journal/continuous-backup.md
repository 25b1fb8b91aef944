# Continuous backup

> **Superseded in part:** retries of a restore, by [exact-restores](exact-restores.md); the layout, by
> [backup-chain](backup-chain.md).

**Problem.** A script deleted 2 million keys in 21 s. Nothing could bring them back or stop their bytes from being freed, and a cell
that lost three disks could only restart empty. The goals: lose at most 5 s of writes, restore 50 million objects in 60 s, undo the
deletion in 30 s, and cost at most 5% of the p99 and the CPU.

## Choices

None of the alternatives was built, so their costs are arguments and not measurements.

| Question | Chosen | Alternative, and why not |
|---|---|---|
| Snapshot content | The files of a Pebble checkpoint, named by content | A logical export scans and rewrites every key each time, and a restore must sort them into tables again |
| Source of the log | The leader reads its Raft log once a second, and counts as a lagging member for truncation | A hook in the apply path needs its own bounded buffer on every replica, or a failover leaves a gap |
| Who writes | The leader | A follower saves the leader's CPU, but needs an election of its own. The leader also needs the progress, to release garbage |
| Catalog | Names that sort in log order | An index object needs conditional writes to survive two leaders |
| Time of an entry | 8 more bytes in the head record | A time per segment is a second too coarse to restore to just before a delete |
| Library | minio-go, and plain files | The Go CDK's single API brings in the AWS SDK, whose default credential chain asks the instance metadata service |
| Settings | Commands write them to the cells; the control cell spreads the highest revision | In the control cell alone, `garbage pause` would fail when it is needed most |
| `cell restore` | Each of the three replicas reads the backup, then all start together | One reader and two rebuilds read a third as much, but acknowledge writes on one disk meanwhile |
| Plans and bucket restores | A Pebble store that downloads a table when it is first opened | A full restore downloads 4 GiB to read one small bucket |
| `bucket restore` | The difference, applied version by version through the index's own functions | An import is atomic, but needs an empty bucket, and rewrites 50 million versions to undo one delete |

## Holes that the design had to close

| Hole | Rule |
|---|---|
| With a stalled backup, garbage older than the window is still referenced by the last restorable state | The window ends at the end of the backup, not at the present |
| A small move finishes in under a second. The source deletes its copy before the destination's backup has one, so the loss of the destination loses writes of any age | The destination confirms an activation only once its backup includes it |
| A longer window, or a backup that is enabled again, reaches back to freed bytes | The settings record the earliest restorable time |
| `cell recover` loses a write that the backup has. `ResolveLocation` releases its bytes, and a bucket restore brings it back | `UNREFERENCED` waits for the window too |
| A checkpoint can hold a table of a later entry | A snapshot is dated by an entry that is logged after it |
| A deposed leader expires the files that its successor has uploaded and not yet listed | File names start with the term |

Removing the first rule, or the window itself, makes `verify restores` report a freed location. Removing the second makes
`TestSourceKeepsAMovedBucketUntilTheDestinationHasBackedItUp` lose its bucket.

## What went wrong

| Symptom | Cause | Change |
|---|---|---|
| One `bucket restore` stopped a majority of a cell's nodes | A panic in Pebble's ingestion, which compares file systems with `==`. The caller retried on each new leader | A panic while reading a backup is an error |
| `verify restores`: a refused restore had changed its bucket | It was interrupted, and its time left the window before the retry | A retry's refusal exits 1, not 3 |
| `cell restore` found no third node just after their restart | The control leader's connection was still in its backoff | It waits for the cell's nodes first |
| Planning a region's ownership took 0.36 s for 256 cells, and grew quadratically | Every cell was compared with every other | Only cells in doubt are: 36 ms for 8,192 settled cells |

A bucket restore first retried on the directing node after its caller had gone. A paused node could then repeat it much later, and undo
newer writes. Only the command retries now.

## Measurements

`go test -tags long ./test/backup -run xxx -bench NAME -benchtime 1x -v -cores-per-node 4`. Three data nodes and versitygw share one
otherwise idle 32-core machine and its disk. The server neither syncs nor leaves loopback, so a real network and store will be slower.

| Measure | Setup | Result |
|---|---|---|
| Writes lost with every disk | `CellRestore -object-count 50000000 -load-duration 10s -skip-audit`, 20,000 calls/s | 0.51, 0.13 and 0.34 s |
| Cell restore, until it serves | The same: 4.0 GiB, and only 10 s of log | 6.1, 6.7 and 8.0 s |
| Undoing the deletion of 2 million keys | `BucketRestore`, with an audit of every object | 9.5, 10.6 and 8.2 s |
| p99 with backup | `BackupCost -call-rate 30000 -load-duration 15s -round-count 4`, 8 cells | 3.26, 2.84, 2.73 and 2.95 ms |
| p99 without | Alternating with those | 2.95, 2.78, 2.84 and 2.89 ms |
| CPU per call with backup | The same runs | 250, 242, 240 and 237 µs |
| CPU per call without | The same runs | 243, 238, 242 and 241 µs |

The means differ by 2.7% for the p99 and 0.5% for the CPU, which is less than the runs differ among themselves. A CPU profile gave the
backup 0.53% of the samples. These runs cover log shipping only: the cost during the upload of a large snapshot was not measured.

With a load average of 60 to 175 from other work, a cell of 20 million objects took 5.6 to 7.8 s, and the bucket 12 to 22 s.

## Left open

- A bucket restore is not atomic.
- A region can be restored only to the end of its backup.
- After a change of leader, the next snapshot uploads nearly every file, because replicas compact independently.
