# An upgrade could not read the record of a bucket that had been a standby

**Found** by reading the handover's changes against the previous release, and at the same time by an independent tester of
the operator's tools, who upgraded a region with a standby. No release had the bug.

**Cause.** The handover was written under protocol version 5, which was then released without it. It inserted
`promotionTime` into the bucket record without a flag, and stored the demotion count where the release counts both
demotions and promotions.

**Fix.** The record stores the count of role changes again, from which the demotion count follows: it is odd exactly in a
standby. `promotionTime` follows a flag, and only a cell with protocol version 6 sets it. A partition that hears from an
earlier node, which sends no count, counts the demotion itself. The other encodings of the handover are new Protobuf fields.

A separate count from version 6 on would have needed a flag for the whole region, because the partitions of a bucket
change their version at different times.

**Cost.** None. **Test:** `TestRecordOfAStandbyKeepsItsEncodingUntilProtocolV6`, with bytes that the release has written.
