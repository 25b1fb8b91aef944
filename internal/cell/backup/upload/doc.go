// Package upload copies the snapshots and the log of each cell that a node leads to its backup.
//
// The leader needs no other cell for that. Only committed entries are written, under names that
// identify their content, so a deposed leader that continues for a while does no harm.
//
// The shipper extends the newest chain, unless WriterHistory shows that it belongs to another copy
// of the cell. The checker and the scrub find damage, which the shipper repairs.
package upload
