// Package backup copies each cell's snapshots and log to a blob store, checks them, and restores from them.
//
// The leader of a cell writes its backup, and needs no other cell for it. Only committed
// entries are written, under names that identify their content, so a deposed leader that
// continues for a while does no harm.
//
//	REGION/routing-maps/TIME                           mapName
//	REGION/map-versions/VERSION                        mapVersionName: shows the loss of the newest map
//	REGION/forks/CELL                                  two copies of the cell have run
//	REGION/incarnations/CELL/INCARNATION-TIME          incarnationStart: ends the history of earlier ones
//	REGION/restores/TIME-KEY                           holdName: an unfinished restore of a bucket
//	REGION/CELL/marks/INCARNATION-INDEX-…              mark: shows the loss of the last segments
//	REGION/CELL/snapshots/INCARNATION-INDEX-…          snapshotName: the files of a checkpoint
//	REGION/CELL/files/INCARNATION-TERM-SIZE-CHECKSUM   one of them
//	REGION/CELL/segments/VOLUME/INCARNATION-INDEX-…    volumeName, segmentName: a run of entries
//	REGION/CELL/tables/INCARNATION-INDEX-TABLE         a table that an entry ingests
//
// Names sort in log order, and hold the writer, the size and the hash of the predecessor. A
// listing therefore finds any state without an index, and shows a missing or truncated blob.
// A blob is written after those that it references, and deleted before them.
//
// A restore reads one chain. The shipper extends the newest chain, unless writerHistory shows
// that it belongs to another copy of the cell. The checker and the scrub find damage, which
// the shipper repairs. Earlier segments are merged, so that each check can list them all.
// See journal/continuous-backup.md, journal/backup-chain.md and journal/backup-marks.md.
package backup
