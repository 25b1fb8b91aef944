# Independent tests of the ordered settings and the migration by object key

**Question.** Do the [ordered settings](ordered-settings.md) and the [migration](order-by-object-key.md) lose a write or a restorable
state, or release a referenced location? The tester, a model, wrote neither.

**Method.** Unchanged programs ran as nine processes with two data cells, on 4 shared cores at a load average of 400 to 700. Each region
began at 6d4c551 and was upgraded node by node or rack by rack. Each row ran once. There were no network partitions.

## Findings

| Finding | Cause | Result |
|---|---|---|
| During an upgrade, `garbage pause` on a node of 6d4c551 has no effect if an earlier pause came from an upgraded node with a fast clock, and was resumed. The clock must be ahead by more than the time between the two pauses | That release derives a pause's revision from `Revision`, which a new pause no longer raises. The resume then has the higher revision | Fixed: every change raises `Revision` above that of the last pause. Found by reading, and shown by `TestPauseOfProtocolV4PrevailsOverTheResumeOfAFasterClocksPause`, not on processes |
| The largest entry is now a completion that omits 9,999 parts, with a key and locations of 1 KiB: 83.7 MB during a move. The largest `DeleteObjects` grew from 62.6 to 64.6 MB | Each omitted part logs its key three times | The documented 60 MiB are corrected. A test checks that the journal record fits in a message. The call took 3.8, 3.8 and 9.9 s in three runs, and the cell changed its leader in the last. 6d4c551 was not timed |

The fix lets a fast clock's pause date later retirements too late, as in 6d4c551. That can only add a refusal. Recognizing the old pause in
`MergeRetention` was rejected, because a leader of 6d4c551 would still drop it.

## Settings

One run had these steps in order, and each gave the documented result.

1. 6d4c551 enables a backup without the control cell. The store showed no provisional record, so only the simulation covers those.
2. Both releases lengthen the window and pause garbage, before and after a `control recover` in the half-upgraded region.
3. After the upgrade, a bucket is restored to a time from step 1.
4. A frozen control cell is discarded, the URL changes, and that cell returns and receives a command.
5. `init --from-backup` refuses the retired URL and restores the new one.
6. The copy loses its control cell, and recovers it. It stays paused through `backup enable`, until `garbage resume --confirm` retires its source.

## Migration

6d4c551 wrote eight buckets with about 220,000 locations, or 41,000 in the run with open imports. They had uploads of up to 1,500 parts, keys of up to 1 KiB, open uploads,
an import, and pending and delivered garbage. One sequential client per bucket then compared ranged GETs, part listings, repeated completions,
`ResolveLocation` and exports with a model. A collector checked that no record is referenced or changes its ID. At the end, every location
had to be either referenced or delivered, and the replicas' digests or the count of unmigrated buckets were checked.

| Events while buckets were unmigrated | Calls | Violations |
|---|---|---|
| Two leaders and all nodes killed, a move and its reverse, a bucket deleted, an export and import | 230,554 | 0 |
| During moves: the largest completion, a restore of 10,000 parts, and `DeleteBucket` with 15,360 uploads. Four more restores | 304,116 | 0 |
| Two imports that 6d4c551 left at 264,000 parts: one finished, one canceled. `cell recover`, three restores | 59,835 | 0 |
| `cell recover`, `cell restore`, `init --from-backup`, and 12 restores to times before and during the migration | 255,391 | 0 |
| The largest completion, `cell restore`, all nodes killed, moves | 277,885 | 0 |
| Moves, an import, all nodes killed, `cell recover`, a bucket deleted | 235,284 | 0 |

- A router of 6d4c551 fetched and acknowledged 19,223 records with IDs above 1,000 bytes, and a new one 14,331.
- Up to five buckets were still unmigrated after their garbage was collected. In one run all buckets were then deleted, which removes their
  completions, and the count fell from 5 to 0. So no legacy row was left without an owner there.
- Load stopped before each `cell recover` and restore of a cell or region, so that the model stayed exact. No run lost writes on purpose.

**Wrong guesses.**

- The state that outlives a view might keep an outdated row encoding. Only an import's does, and its batch is then refused.
- One `cell restore` seemed to lose a key. It came 6 s after a restart of all nodes, when the backup still waits for a running original.
  The write was later than the end that the plan had named.
- Other runs ended early for errors of the checker: it expected keys in the garbage records of 6d4c551, omitted `--confirm-stopped`, or
  interrupted an import too late.
