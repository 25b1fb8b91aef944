# A merge in a restored region made safe times unverified

**Found** by the random test of restores, once it had restores of cells and regions: 8 of 20 seeds with a split bucket failed.

**Symptom.** After `init --from-backup`, a merge of two partitions and a verified recovery, `bucket restore` to a time before the merge asked for `--accept-unverified-locations`.

**Cause.** Each span started a [lineage](../release-limit.md) of its own, named by its resume time. A merge keeps the higher of two, so the earlier states of the other partition no longer matched.

**Fix.** All spans of a restored region start one lineage, a negative number from the region's ID. Any later resumption has a higher one.

Accepting both lineages after a merge was rejected. If only one partition has had an unverified recovery, its states from before that have the lineage of the other. That case still needs the flag for
the keys of both, which is a needless refusal for one of them.

Two more of 40 seeds then got the same refusal for another reason. A survivor's last entry activated a partition, and was not known to be committed, so the recovery's proof omitted that span. That is safe,
because a later leader can have activated it at another time, and it stays. The test passes the flag only after a recovery of a cell that has had no write since such a move.

**Test.** `TestBucketCommandsMatchAModelWhetherOrNotTheBucketSplits`, with its slow seeds, and `TestTimeBeforeAMergeInARestoredRegionNeedsNoFlag`.
