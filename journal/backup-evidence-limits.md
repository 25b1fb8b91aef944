# Losses that left no evidence in the store

**Cases:** J6, J7, J8, J10, J22, J37.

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

## A gap after 10 minutes

A review of the limits below found that the argument for `backup-gap` covers a bound on size, but not the bound on time.
A cell released its log after 10 minutes without the store, however small it was, and the next flush left a gap. That
bound existed only for the ingested tables, which the size of the log omits. The cell now measures those, and keeps its
log for as long as they have at most 256 MiB. Drains still proceed after 10 minutes. It costs up to that much disk per
replica during an outage. Test: `TestLongStoreOutageLeavesNoGapWhileTheLogIsSmall`.

## What no fix can cover

- **A store that is rolled back** (`store-rollback`). Take one run in which the region is destroyed at time T, and one
  in which it runs on, frees locations and is destroyed, and the store returns to T. A restore at the same later time
  reads only the store and its clock, which are equal in both. It must succeed in the first run, so it succeeds in the
  second. The index never calls the data plane, which alone knows what it has freed.

  *Failed attempt:* require `--accept-freed-locations` for a backup that is older than its window plus the grace period.
  That refused the first version of the test. It passed a rollback that also hides a shorter window, which the test now
  does. It would also refuse every exact restore that begins a window after the loss, and so make routine a flag that
  disables the checks with evidence.
- **A copy of whole disks with the same identifiers, whose original stays stopped** (`identical-disk-copy`). Every input
  of the copy equals that of the original after a restart, which must continue its backup without an operator. Host
  names, addresses and machine IDs do not separate the two: an isolated copy keeps them, and reattached disks change
  them. A lease in the store does not either, because a stopped original renews none. Asking an operator after every
  restart of a whole cell would leave a region without a backup after each power loss. Once the original runs again, it
  records a fork.
- **A gap once the retained log is full** (`backup-gap`). The entries must be kept on a bounded disk, refused, or
  dropped. No call may wait for the store, so they are dropped at some size. When every replica that has them is lost,
  they exist nowhere. A restore to such a time is refused.
- **A move that waits for a stalled store** (`move-waits-for-store`). The bucket is served, and only the deletion of the
  source's copy waits. A source that still reaches the store would upload that deletion. The end of no cell's backup
  would then have the bucket, so any bound on the wait loses it in a restore of the region. Reporting the move as
  finished would only hide that the source cannot be removed. A shorter window empties a full store.

  *Failed attempt:* let the destination confirm after its timeout without a backup. In the simulator, with only the
  destination's uploads refused, the move succeeded in 1.5 s. After a restore of the region, the bucket did
  not exist, although it had been backed up before the move. With the wait, the same run restored it.
  `TestSourceKeepsAMovedBucketUntilTheDestinationHasBackedItUp` passed with that bound, because it destroyed the
  destination before the first timeout. It now waits until the source reports the wait, and a mutant checks that.
  `TestRegionRestoreKeepsABucketWhoseDestinationCouldNotUploadForLong` is the simulated run, with a wait of 11 minutes.
