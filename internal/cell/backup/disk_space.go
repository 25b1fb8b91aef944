package backup

import (
	"fmt"

	"github.com/dustin/go-humanize"
)

// reserveMarginDivisor keeps a restore above the reserve by a fraction of it, for the node's concurrent writes.
const reserveMarginDivisor = 4

// IsDiskFull reports whether the node is within its disk reserve. It does not block.
func (r Reader) IsDiskFull() bool { return r.GetDiskReport != nil && r.GetDiskReport().Full }

// checkFreeSpace refuses size bytes that would make the node's cells refuse writes. It asks the file
// system, because a restore can write more than the reserve between two disk reports.
func (r Reader) checkFreeSpace(size int64) error {
	if r.GetDiskReport == nil || r.GetDiskReport().TotalBytes == 0 {
		return nil
	}
	usage, err := r.FS.GetDiskUsage(r.FS.PathDir(r.Directory))
	reserve := r.GetDiskReport().ReserveBytes
	required := reserve + reserve/reserveMarginDivisor + uint64(size)
	if err != nil || usage.AvailBytes >= required {
		return err
	}
	return fmt.Errorf("the disk of %s has too little space to read the backup: %s are left, expected at least %s",
		r.Directory, humanize.IBytes(usage.AvailBytes), humanize.IBytes(required))
}
