# A resumed bucket restore deleted keys that were written during it

**Found by** an independent tester of the operator's tools, in two cases. A leader with a wrong clock began a `bucket restore`, 10 PUTs of new keys were acknowledged, and the leader
changed. The command exited 0 with "removed 10". With a clock 1 s behind it was a regression of [the correction of slow clocks](lifecycle-trusts-clock.md). With one 15 s ahead, cc5e1e73 did the same.

**Cause.** A restore keeps each version that differs from its baseline, the state at its first step. A new leader reads that state from the backup, by the wall time in the restore's record.

1. The record had the corrected time, and the backup dates entries by the leader's own.
2. After a fast leader, the next one's clock passes that time again, later. The search accepted either passage.

**Fix.** The time is now an identifier of one entry. The record has the entry's own time, the search prefers the step that starts exactly there, and a replay ends after that entry even if the next has
an earlier time. A baseline whose last entry has another time is never used: the command fails and asks for its repetition.

| Option | Decision |
|---|---|
| Only store the uncorrected time | It leaves the second case |
| Only reject a later baseline | Safe, but it fails a restore whose baseline the backup has |
| Store a log position | It means nothing after a move, and changes the record's format |

**Wrong first version.** The empty entry of an election has no time, and counted as the successor. The restore then failed with "the backup lacks the log".

**Cost.** None without a wrong clock. With one, a scan of the earlier log.

**Test.** `TestLaterPartitionKeepsTheWritesSinceTheFirstStepAcrossAnElection` has five cases. Those with 5 s behind and 5 s ahead lost the new key before the fix. The two scripts and their controls pass.
