package fileid

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// serialAttributes identify a disk in sysfs. Unlike the UUID of a file system, they are not a part of its content.
var serialAttributes = []string{"wwid", "device/wwid", "serial", "device/serial", "loop/backing_file"}

func getSysfsPath(device uint64) string {
	return fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(device), unix.Minor(device))
}

// listDiskSerials returns the sorted serial numbers of the disks below the block device at sysfsPath, which
// may be a partition, a RAID or a logical volume. It omits a disk that has none.
func listDiskSerials(sysfsPath string) (serials []string) {
	directory, err := filepath.EvalSymlinks(sysfsPath)
	if err != nil {
		return nil
	}
	if _, err := os.Stat(filepath.Join(directory, "partition")); err == nil {
		directory = filepath.Dir(directory)
	}
	for _, attribute := range serialAttributes {
		content, _ := os.ReadFile(filepath.Join(directory, attribute))
		if serial := strings.TrimSpace(string(content)); serial != "" {
			return []string{serial}
		}
	}
	components, _ := os.ReadDir(filepath.Join(directory, "slaves"))
	for _, component := range components {
		serials = append(serials, listDiskSerials(filepath.Join(directory, "slaves", component.Name()))...)
	}
	slices.Sort(serials)
	return slices.Compact(serials) // Several paths can lead to one disk.
}
