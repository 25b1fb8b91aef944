# Losses that left no evidence in the store

**Found by** the developers, who had listed them as limits to save requests.

## Deleted last segments

A restore exited 0 without up to 10 s of uploaded writes, because a mark followed only every tenth upload. A mark now
follows each segment, before the leader reports it or lets a move rely on it. At the default interval that raises the
PUTs by 82%, and adds one DELETE per segment. Test: `TestDeletedLastSegmentIsALoss`.

## A deleted retirement or fork

Without the record, a restore referenced freed locations. Each now has a second name below `mirror/`, and either counts.
Requiring an activation instead would refuse the backups of releases that wrote none. It costs one listing per read of
these records. Test: `TestRetirementAndForkOutliveTheirDirectories`.

## Segments of layout 1

A check covered one of their intervals. It now lists them all, and reads one whose size has changed. That costs up to 87
requests per check, for one window after the upgrade. Test: `TestOneCheckCoversEverySegmentOfLayout1`.

That missed a segment that was truncated before the leader first listed it (`layout-1-truncation`). No stored size
exists to compare with, so a new leader now reads each segment once, in consecutive checks of 8,192 segments. That costs
up to 86,400 reads per term, for the same window. Tests: `TestCheckFindsALayout1SegmentTruncatedBeforeItsFirstListing`,
`TestConsecutiveChecksReadEachSegmentOfALongLayout1LogOnce`.

## What no fix can cover

- **A store that is rolled back.** Take one run in which the region is destroyed at time T, and one in which it runs on,
  is destroyed, and the store returns to T. A restore reads only the store, and both stores are equal. It must succeed
  in the first run, so it succeeds in the second.
- **A copy of whole disks with the same identifiers, whose original stays stopped.** Every input of the copy equals that
  of the original after a restart, which must continue its backup without an operator. Host names, addresses and machine
  IDs do not separate the two: an isolated copy keeps them, and reattached disks change them.
- **A gap after a long outage of the store.** The entries must be kept on a bounded disk, refused, or dropped. No call
  may wait for the store, so they are dropped at some bound. The same holds when every replica that has them is lost.
  A restore to such a time is refused.
- **A move that waits for a stalled store.** The bucket is served, and only the deletion of the source's copy waits.
  Any bound on that wait deletes the only copy that a backup has. A shorter window now empties a full store.
