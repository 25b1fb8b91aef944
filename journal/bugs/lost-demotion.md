# A recovery made a former source an owner again

**Problem.** A cutover's only record in the source was a log entry of the bucket's cell. A recovery to a state before it
gave the bucket two owners. In the simulation, the former source then delivered a location that the new owner referenced,
after `cell recover` from a stale replica, `cell restore`, and a restore of the region. So did the source of a forced
promotion, once a recovery had undone `bucket replicate --overwrite`.

## Decision

Before it demotes an owner, the replicator calls `RecordHandover`. The control cell adds the bucket's hash, its next
demotion count and its present history IDs to the retention settings. The call returns once most nodes, and the backup
store, have the routing map with them.

**Invariant: outside the listed histories, a bucket with a lower count changes no version, delivers no garbage and
resolves nothing as `UNREFERENCED`.** It shows as a standby, and `PutBucketStandby` gives it a role again.

- Those settings already survive every recovery, also without the control cell, as well as `control recover`, moves and a
  restore of the region. Every kind of recovery, dispute and span repair starts a new history. So none needed code of its own.
- A bucket that has lost no demotion needs no operator, also one that was cut over and back.
- The record precedes the demotion, so a control cell or a backup store that is down delays the cutover and no write. The
  cost: if a cutover ends between the two, a later recovery stops the bucket's writes until `bucket promote --confirm`.
- A recovery that has planned with an older map starts again, as after a move. A cell without the latest handovers gets no
  release limit, because a dispute can return an old copy to it.
- The count is part of the state of a split bucket. A recovered partition needs [further rules](adopted-role.md).

The list travels in every routing map and leader's report, so it is limited to 4 KiB, which holds 256 buckets. No entry
can be dropped, because an archive can be of any age. Beyond the limit the region records only that there are more, and
further cutovers change no setting. Every recovery then pauses the region's garbage, and `garbage resume` needs
`--confirm`. **That frees nothing by default, but an unlisted bucket accepts writes until an operator demotes it again.**
[A check per account](unlisted-handovers.md) has since replaced that pause.

| Option | Why not |
|---|---|
| Every recovery withholds garbage until an operator confirms | A new step for regions that never replicate, and both buckets still accept writes. It remains for unlisted buckets |
| A mark in the bucket, such as its enabled feed | The recovery can lose the mark too |
| The demotion waits until the release limit has passed such a mark | A day with the default window, and `--accept-freed-locations` would lift the protection |
| A row per bucket in the control cell's store | Unbounded and exact, but `control recover`, a region restore and a recovery without the control cell all lack it |
| A Bloom filter, and a confirmation per history | A false positive stops the garbage of a bucket that was never replicated, long after its recovery |
| Demote, record, then promote | Needs no history IDs. But three collections of reports, and any outage of the control cell or the store, would be in the write pause |

`bucket promote --confirm` cannot tell the source's region. `garbage pause` there holds through a recovery, and the later
`--overwrite` records the handover.

At 6bfacdcb, `BenchmarkCutover` paused writes for 99 and 56 ms with one partition, and for 362 and 369 ms with four. It ran
on 14 shared cores at a load average of 75 to 90, so these show only that the target of 5 s holds, and not the record's cost.

## The related suspicions

| Suspicion | Result of its test | Fix |
|---|---|---|
| A recovery loses a promotion | No owner, and `--cutover` repairs it. But after A to B to A, both buckets claimed to be the last demoted, and a cutover from the recovered A was accepted although B had later writes | The claim holds only in the histories of the demotion |
| A recovery reopens an upload, and the former source aborts it | `bucket delete-standby` freed a part that the new owner referenced | A demotion that drops the earlier garbage also disowns the open uploads |
| `UNREFERENCED` after A to B to A | A answered it for a location that B had replaced, and would free itself. So it could be freed twice, and before B's grace period | Refused for a write deadline before the promotion plus the 2 minutes by which a deadline can be ahead. Orphans of that time are never freed |
| An import into an empty standby | The replicator reported a standby with further versions as caught up | Refused if the standby has a checkpoint |
| The source is created again unversioned, and the standby is versioned | No bug: the versions stay equal, and the cutover is refused | |
