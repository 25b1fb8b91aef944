# The replicator copied the deletion or the loss of its source

**Found** by independent testers of replication and of the control cell.

| Case | Result |
|---|---|
| `delete-standby` of the source during a cutover | Neither region had any object |
| `delete-standby` of a former source that a third region followed | That region's copy was emptied |
| `cell recreate` of one partition | The follower deleted the only copy of its keys |
| The source was created again without Object Lock | The standby kept a default compliance retention |

**Cause.** The replicator checked the source once per attempt, and identified it by its bucket ID alone.

**Fix. Invariant: between the read of a batch and its first write, the source has passed the checks of its role, bucket ID
and histories.** A standby with an incomplete copy, which includes one that is being deleted, is no source.
`delete-standby` refuses `WITHHOLD` and a lost demotion, and disables the feed before its first removal. After a new history
of the source, a comparison without writes must find every version of the standby in it, or `--overwrite` is needed. A
destination with settings that no call removes is created again. `--overwrite` ends with the run's first claim: a tester of
this fix found that a follower kept the flag, and so copied a later loss.

| Option | Why not |
|---|---|
| Apply nothing from a source that no longer exists | The standby of an emptied and deleted owner would keep versions whose bytes are freed |
| Stop at the feed's change of the role | Only the first partition records it, so the removals of another can come first |
| Discard the feed when the standby is deleted | A batch that was read just before would still be applied |
| Every new history needs `--overwrite` | One recovery would stop the followers of all buckets of a cell, and the flag would become a habit |

**Cost.** One more read of the source per batch of changes, and one per partition for each batch of a copy. After a
recovery of the source, one more comparison. A deletion since the last checkpoint looks like a loss, and so needs the flag,
also after the merge of a recovered partition, which begins a history.

**Tests.** `TestDeletionOfTheSourceNeverReachesTheDestinationOfACutover`, `TestThirdRegionKeepsItsCopyOfADeletedStandby`,
`TestRecreatedPartitionDoesNotEmptyTheStandby`, `TestStandbyFollowsARecoveryThatHasLostNothing` and
`TestStandbyKeepsNoSettingOfADeletedSource`.
