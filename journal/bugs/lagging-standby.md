# A source freed the locations that its lagging standby referenced

**Known** since replication exists, and stated only in the manual. After `bucket promote --confirm`, the bucket referenced the
locations that the changes of its lag had released. The source delivered them after its grace period of an hour, before the
promotion or after it.

**Cause.** The source knew nothing of its standbys.

**Fix.** `HoldGarbage` stores a sequence per standby in each partition's record. **Until the hold expires, `FetchGarbage`
delivers no chunk above it.** Each call returns a mark, which the replicator confirms once it has caught up and stored its
checkpoint. A split copies the holds, and a merge keeps the lower sequence and ignores earlier marks. No clock orders anything.

**It narrows the bug, and does not remove it.** A source cannot tell a deleted standby from one that was promoted behind a
network partition. Either a forgotten copy stops the bucket's garbage for ever, or a hold ends. It ends after the feed's
retention, and `status` reports it after 10 minutes. The lag's writes exist only in the source, so their loss remains.

| Option | Why not |
|---|---|
| The confirmation is part of the configuration | Each one is published to all partitions. While one cell is down, the settings of the whole bucket would be unreadable |
| A longer grace period for replicated buckets | It would keep a day of garbage also beside a current standby |
| The feed's cursor as the confirmation | A garbage chunk has no position in the feed, and an abort has no change |

An independent tester found three bugs in the first version. A later bucket inherited the hold of a deleted one. A source that
was a standby got none, and freed the locations of its own standby after a cutover to it. And during an upgrade, the previous
release's leader of a later partition rejected the unknown method, which ended the run. The last has no test in the
repository, because it needs both releases: the tester's script checked it.

**Cost.** One write per partition every 5 s for a follower, or every minute while idle. After a single copy, the source keeps
its garbage for a day, unless the feed is disabled.

**Tests.** `TestSourceFreesNoLocationOfALaggingStandby`, those of `standby_hold_test.go`, and
`TestStatusReportsAStoppedStandbyUntilItsHoldEnds` with the tag `long`. The remainder has an expected failure.
