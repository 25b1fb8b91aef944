// Package upload copies the snapshots and the log of each cell that a node leads to its backup.
//
// The leader needs no other cell for that. Only committed entries are written, under names that
// identify their content, so a deposed leader that continues for a while does no harm.
//
// The shipper extends the newest chain, unless WriterHistory shows that it belongs to another copy
// of the cell. The checker and the scrub find damage, which the shipper repairs.
//
// # Repairs
//
//   - A file of the newest snapshot: a new snapshot. If the replica still has that file, its upload repairs the
//     earlier snapshots too.
//   - A segment since that snapshot: another upload if some member's log has its entries, or else a new snapshot.
//   - An earlier snapshot: deleted if restores can replay the log from the one before it.
//   - The high-water mark: replaced by the next one.
//
// A file counts as damaged only if a listing lacks it or shows another size, or if two complete downloads
// have the same wrong checksum.
//
// # Copies of a cell
//
// Disks without a serial number, as under ZFS or Btrfs, and the snapshot of one logical volume, do not show
// that they are copies. After all members of a cell have restarted, its leader therefore waits for longer than
// the upload interval, in which a running original would upload. Whichever copy runs second records a fork,
// unless its directories show that it is the copy. While the fork is recorded, nothing expires, and a restore
// of a cell or region needs the acceptance of that loss.
package upload
