// Package backup is the layout of a backup in a blob store, with the code that reads, checks and expires it.
// It needs no running cell. Package upload writes the backup of a leader, and bucketrestore restores its buckets.
//
//	REGION/routing-maps/TIME                           mapName
//	REGION/map-versions/VERSION                        mapVersionName: shows the loss of the newest map
//	REGION/forks/CELL                                  two copies of the cell have run
//	REGION/incarnations/CELL/INCARNATION-TIME          IncarnationStart: ends the history of earlier ones
//	REGION/restores/TIME-KEY                           HoldName: an unfinished restore of a bucket
//	REGION/activations/REVISION, retirements/REVISION  the settings that enabled or retired the backup
//	REGION/mirror/…                                    a second name of each fork, activation and retirement
//	REGION/provisional/…                               written by protocol version 4, and ignored
//	REGION/CELL/marks/INCARNATION-INDEX-…              Mark: shows the loss of the last segments
//	REGION/CELL/snapshots/INCARNATION-INDEX-…          SnapshotName: the files of a checkpoint
//	REGION/CELL/files/INCARNATION-TERM-SIZE-CHECKSUM   one of them
//	REGION/CELL/segments/VOLUME/INCARNATION-INDEX-…    VolumeName, SegmentName: a run of entries
//	REGION/CELL/tables/INCARNATION-INDEX-TABLE         a table that an entry ingests
//
// Names sort in log order, and hold the writer, the size and the hash of the predecessor. A
// listing therefore finds any state without an index, and shows a missing or truncated blob.
// A blob is written after those that it references, and deleted before them.
//
// A restore reads one Chain. Earlier segments are merged, so that each check can list them all.
// See journal/continuous-backup.md, journal/backup-chain.md and journal/backup-marks.md.
package backup
