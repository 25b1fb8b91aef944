// Package backup copies each cell's snapshots and log to a blob store, and restores from them.
//
// The leader of a cell writes its backup, and needs no other cell for it. Only committed
// entries are written, under names that identify their content, so a deposed leader that
// continues for a while does no harm.
//
//	REGION/routing-maps/TIME
//	REGION/CELL/snapshots/INCARNATION-INDEX-TIME-CONTINUOUS_SINCE   the files of a checkpoint
//	REGION/CELL/files/INCARNATION-TERM-SIZE-CHECKSUM                one of them
//	REGION/CELL/log/INCARNATION-INDEX-FIRST_INDEX-TIME-SIZE         a segment of the log
//	REGION/CELL/tables/INCARNATION-INDEX-TABLE                      a table that an entry ingests
//
// Names sort in log order, so a listing finds any state without an index. A blob is
// written after those that it references, and deleted before them.
// See journal/continuous-backup.md.
package backup
