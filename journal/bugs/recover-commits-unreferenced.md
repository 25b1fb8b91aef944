# `cell recover` committed a write whose location was freed

**Found by** an independent tester of the operator's tools (`recover-commits-unreferenced`).

**Symptom.** A leader logged a PUT that reached no follower. Its successor answered `UNREFERENCED` after the deadline, and was then lost.
`cell recover` from the old leader needed no flag, and the key referenced the freed location.

**Cause.** The [check for freed locations](recovery-freed-locations.md) takes a survivor as safe for the grace period plus the restore window.
`ResolveLocation` released a location after the window alone, which is 0 without a backup.

**Fix.** `ResolveLocation` also waits for the grace period, for as long as some member has stored no entry of the leader's term. Only such a member can
have a discarded entry. It waits likewise for a write from before a recovery, which an archive can hold. A leader does not wait for a replica that was removed, nor at protocol version 3, so the grace period does not count for
such a survivor with uncommitted entries.

| Option | Decision |
|---|---|
| Always wait for the grace period (880a8cf) | Undone: every failed write kept its bytes for another hour, and programs that wait for `UNREFERENCED` after the deadline timed out |
| Discard the uncommitted entries | Rejected: the commit index lags, so they include acknowledged writes |
| Require `--accept-freed-locations` whenever there are such entries | Rejected: nearly every survivor of a busy cell has some, and the flag does not protect the bytes |

The PUT still took effect, with intact bytes, until [a later fix](recovery-commits-discarded-write.md).

**Cost.** After the loss of a leader, the bytes of a failed write stay until that replica has returned or been replaced.

**Tests.** `TestLocationOfAWriteFromBeforeARecoveryStaysPending`,
`TestLocationIsUnreferencedOnceEveryMemberHasHeardFromTheLeader`, `TestRecoveryFromARemovedLeaderWithUncommittedEntriesNeedsTheFlag`,
`TestLocationStaysPendingWhileARecoveryCanCommitItsWrite`, `TestGracePeriodDoesNotProtectUncommittedEntriesOfProtocolV3`.

## Gaps of the narrower fix

An independent tester of it found three, on real processes.

| Trigger | Result | Fix | Test |
|---|---|---|---|
| The old leader was replaced, and its archive was recovered later | The freed location came back without the flag | A fence lists the cell's nodes at the time of its recovery. Uncommitted writes of a replica that the next fence does not list need the flag | `TestRecoveryOfAnArchiveWithUncommittedWritesNeedsTheFlag` |
| The bucket moved, and both cells were lost | The same | So do those of a replica with a span that the map has since routed anew | `TestRecoveryWithUncommittedWritesOfAMovedSpanNeedsTheFlag` |
| A follower was down while the log was truncated | `PENDING`, although it had entries of the term | Its index is compared with the term's first, without the log | `TestLeaderKnowsAfterATruncationThatAMemberHasNoDiscardedEntries` |

Only entries that write index data count, so the entries of an idle cell need no flag.
Requiring the flag for every fenced replica was tried first, and refused most second recoveries.

## A move whose end no reachable map shows

The developers had listed this limit. Most nodes store the announcement of a move before it starts, so every recovery sees at least that. An announced move now
counts as finished, unless its destination serves and was never recovered: that cell then shows whether it owns the span.

**Cost.** If both cells of a move are lost during a write, the recovery of the source needs the flag.

**Test.** `TestRecoveryWithUncommittedWritesOfAnAnnouncedMoveNeedsTheFlag`.

## A replacement that the map lacks

Reading the check for that limit showed another. A cell completes a replacement without the control cell, which alone records it in the map. The leader then answered
`UNREFERENCED` at once, while a recovery still took the old replica for a member. The leader now also waits for the grace period while its map lists a node that is no member.

What remains needs the loss of the cell's other replicas, of every node with the newer map, and of every [record of the election](recovery-commits-discarded-write.md). The remaining disks
are then the same as if the replica had never been replaced, so the recovery cannot tell. Closing it takes one of the two rejected options above: the grace period or the flag in every case.

**Tests.** `TestLocationStaysPendingUntilTheMapShowsThatAFormerLeaderIsReplaced`, and `TestKnownIssueRecoveryAfterEveryRecordOfAReplacementIsLost` for the rest.

## A replica that was rebuilt on its node

An independent tester of the core found the previous case too, and one in which the former leader's node starts without its disk, is rebuilt in place, and gets the disk
back after the cell is lost. The map lists that node throughout. The record of the election already made the recovery omit the write. A recovery now also takes a replica for
no member if any copy has a later descriptor without its ID. If every such copy and every record of the election is lost, this is the remainder above.

**Test.** `TestReplicaThatWasRebuiltOnItsNodeIsNoMember`.
