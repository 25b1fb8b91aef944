# A damaged last record, or a lost segment with one record, passed for a torn write

**Cases:** `damaged-last-record-passes-for-torn`, `one-record-segment-loss`. The developers of the [log journal](../log-journal.md) and of the
[rotation](../slow-log-rotation.md) had listed them as costs.

**Symptom.** After a power loss and one damaged byte, or one missing file, a replica opened without an acknowledged entry and without an error. With a lagging
replica it could then elect a leader that lacked the entry.

**Cause.** Only the marker tells a synced last record from a torn one, and a power loss reverts the marker.

## A damaged record

| Option | Verdict |
|---|---|
| Sync the marker | A second sync per write |
| After every power loss, wait for the peers as a copied disk does | With one rack down, the two other replicas of a cell would wait for ever, against P6 |
| Wait only if an invalid record has left traces | The same after each torn write of several blocks. A zeroed block leaves no trace |
| Write each record twice | It doubles the bandwidth of large entries |
| A second copy within the slot's block | Free, but a disk loses whole blocks |
| **One redundant block in each write** | Chosen. A slot has two copies, and a write of whole blocks ends with their parity |

`Open` repairs one damaged or missing block of the last record, and moves that record to a new segment, so that it has its redundancy again before the replica
acknowledges it. The replica therefore drops nothing, and has nothing to wait for. A torn write that lacks one block is completed, which is legal
unless [an earlier start has discarded it](repair-revives-discarded-record.md).

Two traps were found on paper. The parity of one block is a copy of its records, which `Open` would take for records behind a torn one, so it is masked with
numbers from the salt. And if the next write reused the parity's block, a power loss during that write would bring the bug back, so the parity stays.

**What no fix can detect with one sync per write.** A second sync, of the marker, would detect the rest, and double the latency of every write. A power loss during a write can leave each of its blocks old, new or destroyed. A disk that destroys two blocks of the last write
afterwards therefore has a content that a torn write also leaves, after which the cell must serve with one voter down. That is a
[rollback in place](../impossible-fixes.md#rollback-in-place) by one write, and the witnesses' marks reveal it unless the write was in the last 30 ms. More
redundant blocks only raise the number two.

## A lost segment

Syncing the marker after the name, and before the first record, had failed writes on slow disks. The marker is now synced at the same time as the name and the
record. `Open` accepts a marker that is ahead only if a spare has the header that it names, which shows that the rename was not durable and so that nothing was
acknowledged. It then resets the marker before it uses that spare again.

## Cost

- A small sync writes 8 KiB instead of 4, in one request. A large one writes 4 KiB more. The effect on a real disk's latency was not measured.
- `BenchmarkSync` on a tmpfs, which shows only CPU time, alternating: 4.2, 4.4 and 4.8 µs before, and 5.3, 5.3 and 6.6 µs after.
- Records of 400 bytes take 2.3 times their size in a segment instead of under 1.2, which concerns mostly the journal. A rotation has one more concurrent sync.
- Segment format 3. A node writes it only once its data directory has format 5, and then rotates each log within three records.

**A regression.** An independent tester of the log found that the plan of a recovery opened an archive without a journal, and so wrote format 3 into a directory that
cc5e1e73 must still read (`recovery-plan-upgrades-archive`). A log without a journal now keeps its format: `TestLogWithoutAJournalKeepsThePreviousFormat`.

**Tests.** `TestLastRecordSurvivesAPowerLossAndDamageToAnyOneBlock`, `TestJournal_LastCommitSurvivesAPowerLossAndDamageToAnyOneBlock` and
`TestLostSegmentWithASyncedRecordIsCorruption` replace the expected failures. Five mutants cover the new rules.

On three real processes, with a kill, a reverted marker and one zeroed block of the journal, an acknowledged key was missing in 3 of 3 runs before the fix and in 0 of 3 after it. The controls passed.
