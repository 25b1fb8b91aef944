# A recovery to before the first split hid the later partition

**Found** by an independent tester of clients, with random cutovers and recoveries, and by one of the core as
`forgotten-split-hides-bucket`. After `cell recover` from a replica that had
missed the bucket's first split, while the split's move was unfinished, the upper keys gave `NO_SUCH_BUCKET` until a setting changed.

**Cause.** A bucket that was never split has revision 0, and so has a repaired partition without a record. The later partition
took the first one's state for its own, and confirmed its empty record.

**Fix.** A partition with such a state takes revision 1 at its next exchange. That is above a missing state, and below every revision
that the lost split can have published. A newly allocated revision would have replaced later settings in a surviving partition.
The rule is in the exchange and not in the repair, so it also heals a bucket that the previous release has left in this state.

The first attempt covered only the first partition, but later splits had copied revision 0, and the first can be the lost one.

**Tests:** `TestRecoveryToBeforeTheFirstSplitGivesTheOtherPartitionItsState`,
`TestStoredStateWithoutARevisionOutlastsTheLossOfEitherPartition`.
