# Object Lock

**Problem.** A front end that kept legal holds in tags lost 3,897 of 4,106 held versions in races with deletions, and
`bucket restore` ignored them (issue 52). Only the index can check a lock at the commit.

**Decision.** A retention and a legal hold are `ExtendedAttributes` of their version, so moves, splits, backups and
exports carry them with no further code. `applyVersionChanges` checks every change, and treats each cause as a removal
unless `keepsContent` lists it. One bit in an existing byte of the bucket record says that the bucket has Object Lock. Other
buckets test that bit and nothing else. Each path that could store a lock elsewhere refuses it, including an import,
whose configuration arrives with its last batch.

## Clocks

One wrong clock must neither end nor shorten a retention. The second half is easy to miss: a leader that is a year
behind would start a default retention of 30 days in the past. So a reading has two bounds. A majority has passed the
lower, which ends retentions. A majority has not passed the upper, which starts defaults.

| Option | Why not |
|---|---|
| The leader's wall clock | One wrong clock ends every retention of the cell |
| Span time | It stands still without a leader and jumps by years in a recovery, and S3's dates are wall times |
| Clocks in Raft's heartbeats | Every cell would pay for it, and idle cells send few |
| Each follower checks its clock when it applies | The log carries effects, and followers decide nothing |
| A logged time that only advances | A majority that is wrong once would end retentions for good |
| **A query of the voters when a mutation needs one** | Chosen. The mutation writes nothing, waits, and is evaluated again |

- A reading serves new mutations for 1 s, and is renewed in the background after 0.5 s. A waiting mutation keeps its own,
  so a long scan and an expiring reading cannot alternate for ever.
- At first a reused reading could also refuse, so a retention ended up to 1 s late. The clean-up of ceph/s3-tests sleeps
  until exactly the end, and failed once in 39 tests. A refusal that a newer reading could reverse now waits for one.
  Advancing the lower bound by the leader's monotonic clock would save that round trip, but let one clock end a retention early.
- `DeleteObjects` gets its own reading before its first entry, because an evaluation cannot be rolled back.
- If the first two answers differ by over 1 s, the third voter gets 250 ms. Otherwise a leader that is a year ahead
  would give compliance retentions an extra year, which nobody can undo. With that voter down,
  [other nodes decide](bugs/default-retention-too-long.md).
- The first draft took a majority of the present voters. After `cell recover` that is one clock. It now needs two.

## Paths other than deletion

| Path | Decision | Rejected |
|---|---|---|
| `bucket restore` | Skips a protected version at the commit of each step, and counts it | Refusing the restore: one hold would block the recovery of a whole bucket, and a hold set after the first step would stop it halfway |
| `UpdateObjectLocation` | Refused for another location | Withholding the old location until the lock ends: it needs a second kind of garbage record, and the version would still point to unverified bytes. The cost is that a data plane must repack locked bytes under a stable location |
| Restore or import of settings without Object Lock | The bucket keeps it, and its versioning | |
| A recovered partition publishes a state without it | A partition with Object Lock keeps its own state, which the others adopt. Found by reading the first version of the partitions | |

## Measurements

`BenchmarkCalls` on a bucket without locks, three alternating runs of 65,536 calls each. The machine was busy with other
builds, and the runs of one commit differ by up to a factor of two, so they show no difference and exclude only a large one.

| Call | Before, µs | After, µs | Allocations | Allocated bytes |
|---|---|---|---|---|
| GET | 1.52, 1.75, 2.17 | 1.40, 1.73, 2.24 | 4, unchanged | 552, unchanged |
| Overwrite | 4.78, 5.33, 6.29 | 4.43, 4.70, 8.15 | 4, unchanged | 595 to 632 in both |
| PUT with garbage | 8.21, 8.37, 11.28 | 7.70, 8.94, 11.41 | 4, unchanged | 803 to 840 in both |

No stored record of such a bucket changes. The 39 tests of Object Lock in ceph/s3-tests (5b39871) pass through the gateway.

A repetition on an idle 32-core VM also covered the front-end features. Each value is the median of five repetitions of 65,536 calls, in three alternating runs.
The three changes ran at the same time, on four cores each.

| Change | Call | Before, µs | After, µs | Ratio of the medians |
|---|---|---|---|---|
| Object Lock, caf3836c | GET | 1.32, 1.92, 1.31 | 1.52, 1.37, 1.64 | 1.15 |
| | Overwrite | 5.17, 6.04, 5.18 | 5.25, 5.62, 5.85 | 1.08 |
| | PUT with garbage | 6.57, 9.08, 7.63 | 6.59, 7.87, 7.89 | 1.03 |
| Bucket documents and attributes, 176d7328 | GET | 1.28, 1.73, 1.32 | 1.33, 1.46, 1.72 | 1.10 |
| | Overwrite | 3.33, 3.96, 3.40 | 3.44, 3.54, 3.52 | 1.04 |
| | PUT with garbage | 5.03, 5.55, 5.19 | 4.74, 4.84, 5.40 | 0.93 |
| Usage per storage class, 999ab6e1 against dfe788a0 | GET | 1.39, 1.71, 1.40 | 1.22, 1.49, 1.55 | 1.06 |
| | Overwrite | 3.49, 4.59, 3.16 | 3.64, 3.48, 4.04 | 1.04 |
| | PUT with garbage | 5.07, 5.81, 4.69 | 4.51, 5.21, 5.64 | 1.03 |

No median after a change exceeds the range before it, and every call still makes 4 allocations. But eight of nine medians are higher, so a cost of up to 0.2 µs per GET and
0.4 µs per PUT is not excluded. **176d7328 has one certain cost:** a GET allocates 581 bytes instead of 549.

## Holds against expiry

The race of `verify` and the simulation also removes versions as a lifecycle worker does: below a delete marker, in a batch, with `if_noncurrent`, the write ID and the tags as
conditions. It bypasses governance, which the gateway's worker does not, so that only the raced lock protects the version. 24 seeds with a clock a year off passed.
Seed 12 first showed a bug of the test: it waited for a cell that a fault had removed. It now takes the first cell that exists.
