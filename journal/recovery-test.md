# An independent test of release limits, restarts and histories

**Question.** After the [release limit](release-limit.md), the [restart procedure](one-restart-procedure.md) and [history IDs](history-id.md),
can a referenced location still be freed, an expired write commit, or an ordinary command need a flag? The tester, a model, wrote none of that code.

## Finds

Each has a test that failed before its fix. Reading found 1 to 3 and 5. A run on real processes found 4.

| | Result before | Cause | Fix |
|---|---|---|---|
| 1 | After `cell recreate` or a recovery that lost a bucket, a client's `CreateBucket` made the gateway delete all of the bucket's earlier bytes. A later import had nothing to read | The new bucket references none of them, and their grace period had started with the recovery | The gateway frees a lost write only while its bucket ID exists |
| 2 | With the leader's clock set back, `bucket restore` returned without a flag to a lost state whose locations had been `UNREFERENCED` | A bucket records its deliveries, but not those answers. Only the wall clock kept the time out of the window | A restore across a recovery also compares with the leader's limit, and with the start of the window in cell time. A handoff passes that time on |
| 3 | After a recovery, a move, and a recovery of the destination, every earlier time needed `--accept-freed-locations` | The second limit preceded the first resumption, but was converted with its jump | Such a limit is stored as elapsed time |
| 4 | A `cell recover` that its caller abandoned after the fence left the cell stopped. Its repetition needed `--accept-unverified-locations` | The caller's context also ended the steps after the fence | They no longer depend on the caller |
| 5 | If a move ended during the plan, `cell recover` fenced the cell, then refused as unverified and said that nothing was changed | Its second attempt took its own fence for a lost incarnation | That attempt ignores the fence, and any refusal of it exits 1 |

Reading also found a kept uncommitted write that offers a released location again, and a discarded majority that calls its successor's
writes unreferenced. Their author had fixed both by then.

| Option | Decision |
|---|---|
| 1: skip labels of another bucket ID in the scan | Rejected. The links of a first recovery can still exist when a second one loses the bucket. The check precedes the deletion instead. The price is a leak if a bucket is deleted while its lost writes wait |
| 2: use only the present owner's limit and window | Not enough. The restore passed after a move to a new cell, if the window had been lengthened under the wrong clock |
| 3: store every limit as elapsed time | Wrong, and landed briefly. A survivor that precedes the limit passes it again, so the states after that recovery counted as freed |
| 4: treat a fenced survivor as current if its epochs equal the map's | Rejected. If both cells of a move forget it, a later move can reach the same epoch after the source has released garbage |

## Runs

| Run | Size | Result |
|---|---|---|
| Real processes, from 6d4c551 through a rolling upgrade, with S3 load through the gateway. Grace period 24 s; window 25 s or no backup | 5 runs of about 5 minutes: 66,000 successful S3 operations, 47 recoveries including archives, 8 cell restores, 55 bucket restores, 10 control recoveries, moves, added and removed cells, 65 kills of the gateway | No download lacked its bytes. Each run ended with exactly the referenced blobs. A sixth run was void: its script repeated a documented refusal |
| Real processes: `cell recreate`, `CreateBucket`, six kills of the gateway, a refused import, an import | 300 objects, after fix 1 | All were readable, and their deletion freed them |
| A first version of the simulation below, which lost one cell at a time | 73 seeds | No freed reference. 11 failed for faults of the test: it assumed that replicas stay on their machines, and ignored a restore whose last step a recovery had lost |
| `TestRandomRecoveriesReferenceNoFreedLocation`, with the tag `long`. It loses one cell or both during moves, steps clocks, changes settings, resolves every label and sends expired writes | 76 seeds: 789 restarts, 407 of them with a flag after a refusal, and 118 bucket restores without one | No freed reference, leak or expired commit. It detects a limit that is an hour too low, but did not find 2 or 3 |

These runs check locations and deadlines, and not linearizability. They have no network partitions.

## Read without a find

The listings, retries and deletions of the [backup store](store-contract.md); the uncommitted writes of `cell export-archive`; grants across control
epochs; and the labels of copies, parts, deleted buckets and keys with control characters, which also ran on real processes.

Of the changed tests, one promise had kept only a unit test: a bucket restore refuses a time whose garbage a lost state has delivered, also after a move.
`TestBucketRestoreRefusesATimeWhoseGarbageALostStateHasDelivered` covers it again.

## What remains

- A crash of the coordinator or the source between the fence and the start still makes the repetition unverified. Nothing shows that the fenced incarnation never ran.
- `--relabel` takes a blob from an owner that still references it, so the import of a whole archive beside its live bucket breaks the live downloads. The manual says so.
- The repetition of an unfinished bucket restore can need `--accept-freed-locations` although the bucket has withheld its garbage. That takes a recovery after its time, a whole window, and then a move. This comes from reading.
