# A source freed the locations that its lagging standby referenced

**Known** since replication exists, and stated only in the manual. After `bucket promote --confirm`, the bucket referenced the
locations that the changes of its lag had released. The source delivered them after its grace period of an hour, before the
promotion or after it.

**Cause.** The source knew nothing of its standbys.

**Fix.** `HoldGarbage` stores a sequence per standby in each partition's record. **`FetchGarbage`
delivers no chunk above it.** Each call returns a mark, which the replicator confirms once it has caught up and stored its
checkpoint. A split copies the holds, and a merge keeps the lower sequence and ignores earlier marks. No clock orders anything.

**The first version only narrowed the bug.** A source cannot tell a deleted standby from one that was promoted behind a
network partition, so either a forgotten copy stops the bucket's garbage, or a hold ends while its standby lives. That version
ended a hold after the feed's retention. The lead rejected this: a leak can be repaired, and a freed byte cannot. Reading the
code for every other end of a hold found six more ways to the same result:

| A standby lost its bytes | Now |
|---|---|
| After the feed's retention | No hold expires. `status` names the standby, and `bucket release-hold` ends its hold |
| When anyone disabled the feed, which ended the holds of all standbys | Holds are independent of the feed |
| When the source was emptied and deleted, which is when one needs a standby most | The hold outlasts the bucket. It ends once a mark from after the deletion is confirmed |
| When a ninth standby replaced a hold, or a merge joined more than 8 | The 17th, and such a merge, are refused |
| When the command lacked write access, after a warning | The case is deleted: no certificate can read a bucket without writing it |
| When the source was cut over to a third region | The cutover creates each other hold in its destination, before the promotion |
| When it was a former source, a copy of an unheld standby, or one of the previous release | Its checkpoint lacks `isHeld`, and `bucket promote` refuses it without `--accept-freed-locations` |

What remains: the writes of the lag exist only in the source, and `--confirm` accepts their loss. A recovery of the source to
a time before its first hold loses that like any other write. A forced promotion cannot learn of the source's other standbys.

| Option | Why not |
|---|---|
| The confirmation is part of the configuration | Each one is published to all partitions. While one cell is down, the settings of the whole bucket would be unreadable |
| A longer grace period for replicated buckets | It would keep a day of garbage also beside a current standby |
| A cutover also gives its former source a hold | Every migration would stop the new owner's garbage until a further command, for a copy that nobody has asked for |
| A later bucket skips the hold of a deleted one | `FetchGarbage` would deliver chunks out of order, which the range of delivered records and the restore checks do not expect |
| The feed's cursor as the confirmation | A garbage chunk has no position in the feed, and an abort has no change |

An independent tester found three bugs in the first version. A later bucket inherited the hold of a deleted one, which
nothing reported; it now does so on purpose, and `status` reports it. A source that
was a standby got none, and freed the locations of its own standby after a cutover to it. And during an upgrade, the previous
release's leader of a later partition rejected the unknown method, which ended the run. The last has no test in the
repository, because it needs both releases: the tester's script checked it.

**Cost.** One write per partition every 5 s for a follower, or every minute while idle. A hold adds about 60 bytes to each
write of its partition's record. After a single copy, the source keeps its garbage until the next run or `bucket release-hold`.

**Tests.** Those of `replication_hold_test.go` and `standby_hold_test.go`, `TestFormerSourceIsPromotedOnlyWithAHold`, and
`TestStatusReportsAStoppedStandbyUntilItsHoldEnds` with the tag `long`.
`TestSourceFreesNoLocationOfAStandbyThatLagsBeyondTheFeed` was the expected failure.

In a later check, each of the seven new tests without a mutant failed once the hold again ended with time, the feed, the bucket or a further standby, outlived
a copied deletion, or was not required for a promotion.
