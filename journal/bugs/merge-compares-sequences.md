# A merge compared the sequences and times of two partitions

**Found** by a review and by independent testers of restores:

| Case | Result | What the merge had done |
|---|---|---|
| `merge-after-recovery-refuses-restore` | Valid times were refused, whatever the flags | Kept the higher delivered chunk, and the later recovery, for all keys |
| `merge-drops-owned-garbage` | Bytes were never freed | Kept the higher disowned chunk |
| `merge-after-recreate-stalls-garbage` | Garbage waited for as long as the region was old | Kept the lower elapsed time, so one side's chunks were in the future |

`merge-forgets-cutover` had the same cause, and was already fixed by [the shared demotion count](lost-demotion.md).

**Cause.** The merge copied the record field by field, and took a maximum wherever no rule was obvious.

**Fix.** Each field is in one of three structs: shared, combined or local. Tests by reflection fail for a field outside them,
a shared one that the state does not carry, a combined one that a merge drops, and a local one without a rule. A merged record
keeps the three local bounds for each former key range. A chunk from before the merge counts as no later than the merge.

| Option | Why not |
|---|---|
| Wait until the disowned chunks are dropped | That needs a collector, and open uploads have the same bound |
| Merge to the later elapsed time | It would expire retry results, and shorten grace periods |
| Rewrite the chunks with new times | It needs a scan of both streams, and a merge scans only one |
| One row per range | Each delivery would read it, and nothing would delete it |

**Cost.** A record has at most 16 ranges, until the first delivery of garbage from after the merge, or for good if the disowned
bounds differ. Beyond 16, after a repair, and for merges under protocol version 5, the higher bound applies. That can refuse a
time or leak bytes, but frees none. A chunk whose date passes before a collector asks waits up to one more delay.

**Tests:** `bucket_fields_test.go` and `merge_record_test.go` in `internal/cell/index`, and
`TestMergeWithARecoveredPartitionKeepsTheLaterTimesRestorable`.

A [later fix](many-merges.md) has moved long lists of ranges to a row.
