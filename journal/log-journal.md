# One group commit for the logs of a node

**Problem.** Each replica synced its own log for each entry. A node made about 800 syncs/s even at 1,300 calls/s
([where-time-goes](where-time-goes.md)), a write of 505 bytes cost 4,600 to 5,600 bytes on the device per replica, and a disk of 500 writes/s could not
serve 1,024 cells ([saturated-restart](saturated-restart.md)). The targets were a third of the log's CPU, under 1,900 bytes per write, a PUT p99 of 0.7
with the same p50, and syncs that do not grow with the replicas. **The last is met. The first two are not, because they conflict with the p50.**

## Design

| Question | Options | Decision |
|---|---|---|
| What is shared? | One log instead of the cells' own; a journal in front of them | A journal. One log would save 680 bytes per write, but a lagging cell would pin it, archives and recoveries would need the whole node, and the previous format must stay for the rollback anyway |
| The journal's files | A new ring format; a `raftlog.Log` whose entries are other logs' operations | The latter. Torn writes, the marker, rotation and the scrub were already tested there. Rotations were 6 of 15,463 commits, and took 1.1 ms instead of 0.4 |
| How is space freed? | Make the logs write their files; repeat what they still need | Repeat it. A stalled or failed log then blocks nothing, and an idle one causes no sync. It adds at most a quarter to the journal's payload |
| When does a log write its own files? | In the background; as the sync that exceeds 64 KiB | The latter: still one writer and one unsynced record. Those were 2.2% of a node's syncs, with a p50 of 0.68 ms and a p99 of 2.2, against 0.40 and 1.4 for commits. Large entries take the same path |
| Where does replay begin? | A byte position; the number of the log's last record | The number. With positions, a failed commit that did reach the disk would be replayed after later records, and a lost record without journaled bytes would go unnoticed |
| Who starts a commit? | Writers push bytes; the journal calls the writers when it starts | It calls them. With pushes, a replica's second write would wait for up to three syncs instead of two |
| After a failed commit | Fail the replicas; let each sync its own files | The latter. The journal is then rewritten from memory, which also serves startup and the scrub |

**A missing journal must not look like an empty one.** Each record of a log names its stream, and the journal has that stream first. Three further holes were found on paper:

- If the only record with that name is the last, and is damaged after a power loss, it passes for torn and the whole stream disappears. A stream is used after two records.
- Truncation could delete the only segment with the name, after a failed first write of its successor. A segment is now listed only with a record.
- An old copy of the journal alone keeps the storage IDs of all replicas. It has its own, and a mismatch makes every replica a copy.

An old copy of a running replica's directory can now become current, because the journal completes it. Two tests of old copies failed for that reason, with a correct leader. They now restore a complete old directory.

As before, a damaged last record whose marker a power loss has dropped counts as torn. That record can now hold one write of each of several cells.

## Archives

A replica that was archived during read errors, of the journal or of its own log, kept a link to a stream that the journal then dropped.
**Invariant: the journal changes only if no archive depends on it.** A log that cannot be completed gets its own copy, which needs no read: the streams from memory, or hard links to
the files of an unreadable journal, which no process overwrites. Only the copy was built.

| Option | Decision |
|---|---|
| Archive only complete logs | One bad sector would block the cell's recovery, and operators also create archives. It remains the result if the copy fails |
| Keep the streams that archives need | An unreadable log does not tell its stream, names are reused, and the original of a copied replica advances the stream. An unreadable journal could never be replaced |
| A copy in the log's directory | Chosen. It moves with the log, so inspection, recovery and offline reads need no change. It costs up to the journal's size per such archive. Open deletes it, because it lacks later streams |

## How long to wait

An idle 32-core VM, 6 nodes with 8 replicas and 4,000 calls/s each, on one disk with syncs of about 0.35 ms. Three runs of 8 s each. Bytes include tables, and the zeros of new segments, which such short runs overstate.

| Variant | Node µs per call | Bytes per write | PUT p50, ms | PUT p99, ms |
|---|---|---|---|---|
| 404d087 | 242, 219, 215 | 4,423, 4,873, 4,549 | 2.67, 1.98, 2.10 | 11.5, 6.2, 5.9 |
| Journal, no waiting | 202, 212, 207 | 4,112, 4,540, 4,527 | 2.28, 2.06, 1.90 | 7.3, 7.9, 6.4 |
| The same without the marker | 211, 205, 198 | 4,170, 4,188, 4,449 | 1.98, 2.10, 2.06 | 5.6, 7.7, 8.9 |
| A leader's write waits up to 1 ms | 222, 210, 208 | 3,999, 3,901, 3,850 | 2.23, 2.23, 2.14 | 8.5, 9.0, 7.0 |
| Up to 3 ms | 211, 207, 213 | 3,898, 4,001, 3,803 | 2.14, 1.94, 1.98 | 5.9, 6.4, 7.3 |
| That, and 0.5 ms between commits | 204, 205, 208 | 3,521, 3,751, 3,717 | 2.32, 2.02, 2.06 | 8.9, 5.6, 6.4 |
| That, and 1 ms | 210, 192, 195 | 3,241, 2,858, 3,240 | 2.47, 2.52, 2.62 | 6.8, 10.6, 13.0 |
| 2 ms between commits | 194, 193, 194 | 2,708, 2,656, 2,905 | 3.46, 3.53, 3.53 | 7.9, 8.2, 7.9 |

**Wrong guess:** that sharing alone would save most syncs. A node gets a replica write every 0.45 ms and a sync takes about as long, so a commit has 1.4 writes. Three per commit need a wait that adds 70% to the p50.
A gap between commits was therefore rejected. It would cost more on faster disks, and slower ones form large commits without it.

**Chosen: only leaders wait,** for up to 2 ms. Two followers commit an entry without the leader, whose write then shares the next commit that a follower on its node needs. It does not wait if a follower that it
would need is inactive or lacks an earlier entry, nor if no other log was written in the last 10 ms. The cost is that a slow follower delays one write by up to 2 ms. Between zones the wait is within the round trip.

The same VM, runs of 13 s, against the parent 5a327c5:

| Calls/s and replicas per node | Variant | Node µs per call | Bytes per write | PUT p50, ms | PUT p99, ms |
|---|---|---|---|---|---|
| 4,000 and 8 | Parent | 214, 191, 192 | 4,521, 4,524, 4,743 | 2.32, 1.98, 1.94 | 9.2, 6.8, 7.0 |
| | Journal | 180, 185, 178 | 4,363, 4,035, 4,382 | 1.76, 2.02, 1.65 | 7.4, 8.9, 6.4 |
| | Leaders wait | 184, 192, 180 | 3,939, 3,638, 3,825 | 1.83, 2.47, 1.86 | 7.4, 11.3, 6.8 |
| 1,300 and 25 | Parent | 294, 322, 290 | 5,716, 5,687, 5,735 | 1.56, 1.72, 1.50 | 5.1, 11.5, 5.5 |
| | Journal | 296, 312, 293 | 7,768, 7,945, 7,683 | 1.50, 1.53, 1.50 | 6.4, 7.1, 5.4 |
| | Leaders wait | 275, 315, 281 | 6,736, 7,171, 7,093 | 1.47, 1.65, 1.50 | 3.8, 5.6, 3.9 |

The host was busy during the second run of the rows in which leaders wait. The bytes at 25 replicas showed a bug: a spare holds 16 records, so each log's first record of 64 KiB filled 2 MiB with zeros. Spares are now sized by the writes,
after which one run on a busy machine had 5,021 bytes. Without tables and zeros, a node at 4,000 calls/s wrote about 3,800 bytes per write before leaders waited: 3,100 to the journal and 700 to the logs.

## What remains of a sync

Without the wait, `io_submit` was 6 to 8.5% of a node's CPU, the marker 1.3% and the completion 1%. Of `io_submit`, 45% is the one instruction that notifies the virtual disk, and a tenth evicted cached zeros,
which are now written directly. The proposal queue, the log view and truncation were each under 0.5%, and were left alone.

| Idea | Measured | Decision |
|---|---|---|
| Write only the 512-byte sectors in use | On a disk with 4 KiB physical sectors, 1 KiB took 331 and 336 µs against 315 and 321 for 4 KiB, and the same 42 µs to submit | Rejected. The kernel would count about 1,700 bytes per write, by arithmetic, but the disk would still rewrite 4 KiB. No disk with smaller sectors was at hand |
| No marker, or a late one | 1.3% | Rejected: a damaged last record after a kill would pass for torn |
| The marker in a memory mapping | Not built | A page fault on a stalled disk would stop Go's garbage collector, and with it the node |

## Slow disks

The method is that of [slow-disks](slow-disks.md), with one run each on three busy cores, and no wrong answer. 1,024 cells on 48 nodes were not repeated, but a quarter of that region was.

| Run | 404d087 | Journal |
|---|---|---|
| 64 replicas on each of 3 disks of 60 writes/s, 100 writes/s: p99 and slowest call | 1,854 and 1,994 ms | 80 and 225 ms |
| Until all cells serve after a kill of all nodes | 7.5 s | 9.6 s; 5.8 s with continued streams |
| p99 without the limit | 2.2 ms | 3.3 and 4.8 ms |
| 256 cells on 12 nodes that share a disk of 125 writes/s, 125 calls/s: failed calls in 20 s, p99 | 53, 4.4 s | 0, 1.2 s |
| Until all cells serve after a kill of all nodes | 54 s | 67 s; not repeated with continued streams |
| Failed calls in 25 s after that | 445 | 0 |
| Syncs of 0.9 s, 3 cells, 2,000 calls/s | | No call failed, no election; the slowest took 2.6 s |

The restarts were first slower, because each log wrote its stream to its own files when it opened. It now continues the stream, if the disk is known to have the last records of both the log and the journal.

## The batched peak

Three nodes of one core on a shared machine, alternating runs of 5 s of one build with and without the journal, in thousands of calls/s:

| Replicas per node | Without | With | Bytes per write: without; with |
|---|---|---|---|
| 1 | 72.5, 59.5, 69.1 | 72.8, 75.3, 59.2 | 817 to 987; 798 to 990 |
| 8 | 57.6, 49.9, 55.9 | 57.1, 52.2, 58.0 | 1,242 to 1,413; 1,514 to 1,759 |

## Costs

A write on a slow disk can wait for another cell's commit, so it takes up to two syncs where an idle cell took one. Entries under 16 KiB are written twice. A log keeps about 150 KiB of
buffers, and the journal about 20 MiB of files. Corruption of the journal rebuilds all replicas of the node, where that of a log rebuilt one.
