# An upload that was open at a cutover freed or referenced the other region's bytes

**Found** by independent testers of replication. A part can have the location of its key's version. An abort in the former
source, also by `delete-standby`, then delivered a location that the new owner referenced or could restore. After a cutback,
the upload completed with a location that the other region had freed.

**Cause.** No change of role ended an upload, and its abort always wrote an owned garbage record.

**Fix.** From protocol version 6, an upload stores the bucket's demotion count. **Under another count it neither gains a part
nor completes.** Its abort frees parts only while the standby has `WITHHOLD` or `DELIVER`, and so exactly the versions that
the new owner has received: `FetchGarbage` drops the shared locations by them. The replicator and `delete-standby` abort
the uploads before they claim such a standby. An earlier upload belongs to the count at the upgrade, so the open uploads of
a promoted bucket survive it.

| Option | Why not |
|---|---|
| The last sequence before the demotion | Two partitions' sequences are not comparable, so a merge would end valid uploads |
| Abort during the cutover | It lengthens the write pause, or leaks the uploads beyond a bound |
| Every abort in a standby frees nothing | Every cutover would leak the parts of its open uploads |

**Cost.** Two bytes per upload of a bucket that has been a standby. The uploads that are open at a canceled cutover end,
and their parts are never freed.

**Tests.** `TestUploadEndsWithTheRoleUnderWhichItBegan`, `TestAbortInAStandbyFreesNoLocationOfTheNewOwner` and
`TestUploadOfAPromotedBucketSurvivesTheUpgrade`.
