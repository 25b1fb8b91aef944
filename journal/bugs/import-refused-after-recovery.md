# An import refused new versions after a recovery

**Found by** an independent tester of [the jump of span time](recover-late-commit.md).

**Symptom.** Once a recovered bucket had delivered garbage, an import under its name refused every version without `--confirm-bytes-exist`.

**Cause.** A version may have been freed only if its write ID is at most that of the last delivered garbage. After a jump, that holds for
the new writes of every other cell too. The same happened in a bucket that had imported a recovered bucket's export.

**Fix.** The bucket record has a second bound: a time that no version with delivered garbage exceeds. A delivery raises it to the time of its
record. The release of a version that is dated after the leader's clock raises it to that date, so a wrong clock cannot make it too low.
Where IDs are ahead of that time, a version is old only if it is below both bounds.

| Option | Verdict |
|---|---|
| Convert IDs by the current span time | Rejected: it accepts freed locations after a second jump |
| Only the wall time of the last delivery | Rejected: a version from a leader with a fast clock would pass as new |
| Raise the time of the garbage record itself | Rejected: `creation_time_ms` would be wrong |

**Cost.** Seven bytes in the record of a bucket that has had garbage, from protocol version 4. Earlier commands cannot read it.
The first release or delivery under that version dates older garbage by the bucket's last ID.

**Two gaps** were found by an independent tester of this fix. In both, an import accepted a freed location.

| Trigger | Cause | Fix |
|---|---|---|
| A version dated over a day ahead was deleted before the upgrade (a regression) | An ID that far ahead of its time was taken for a jump | Every release under version 4 stores the time, so a record without it has only older garbage. No threshold remains |
| An imported version from a fast clock was relocated | Its write ID was above that of its garbage chunk | A relocation reserves the write ID as a deletion does, and that closes an open chunk with a lower ID |

**Tests.** `TestImportAcceptsNewVersionsAfterIdentifiersHaveJumped`, `TestImportRefusesAFreedLocationWhateverTheClocksShow`,
`TestImportRefusesAFreedLocationOfAnImportedVersionFromAFastClock`, `TestBucketRecordKeepsItsEncodingBeforeProtocolV4`.

A later independent tester found that the last ID was read too late: a write after a recovery had already moved it decades ahead, so every import was refused.
It is now read before the first allocation under version 4 (`TestImportAcceptsNewVersionsAfterGarbageOfProtocolV3AndAJump`).
