package resources

import (
	"fmt"
	"io/fs"
	"math"
	"math/big"
	"path"
	"slices"
	"strings"
)

// cpuTicks is CPU time in the unit of /proc/stat. busy includes interrupts, and idle
// includes waits for I/O.
type cpuTicks struct{ busy, idle, stolen float64 }

// subtract returns no negative value, although the kernel's count of I/O waits can decrease.
func (t cpuTicks) subtract(earlier cpuTicks) cpuTicks {
	return cpuTicks{max(0, t.busy-earlier.busy), max(0, t.idle-earlier.idle), max(0, t.stolen-earlier.stolen)}
}

// readCPUTicks sums the CPUs in the hexadecimal affinity mask. cpuCount is 0 without /proc.
func readCPUTicks(root fs.FS, mask string) (ticks cpuTicks, cpuCount int) {
	allowed, isValid := new(big.Int).SetString(strings.ReplaceAll(mask, ",", ""), 16)
	if !isValid {
		return cpuTicks{}, 0
	}
	content, _ := fs.ReadFile(root, "proc/stat")
	_, perCPULines, _ := strings.Cut(string(content), "\n")
	for line := range strings.Lines(perCPULines) {
		var index int
		var user, nice, system, idle, ioWait, irq, softIRQ, steal float64
		_, err := fmt.Sscanf(line, "cpu%d %f %f %f %f %f %f %f %f",
			&index, &user, &nice, &system, &idle, &ioWait, &irq, &softIRQ, &steal)
		if err != nil {
			break
		}
		if allowed.Bit(index) == 1 {
			ticks.busy += user + nice + system + irq + softIRQ
			ticks.idle += idle + ioWait
			ticks.stolen += steal
			cpuCount++
		}
	}
	return ticks, cpuCount
}

// readCPUQuota returns the lowest quota, in cores, of this process's cgroup and its
// ancestors, or +Inf.
func readCPUQuota(root fs.FS) float64 {
	coreCount := math.Inf(1)
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(memberships)) {
		_, membership, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, cgroup, _ := strings.Cut(membership, ":")
		if controllers != "" && !slices.Contains(strings.Split(controllers, ","), "cpu") {
			continue
		}
		mountPoint := path.Join("sys/fs/cgroup", controllers)
		directory := path.Join(mountPoint, path.Join("/", cgroup))
		for ; len(directory) >= len(mountPoint); directory = path.Dir(directory) {
			coreCount = min(coreCount, readCgroupQuota(root, directory))
		}
	}
	return coreCount
}

// readCgroupQuota reads the quota and the period, from one file of cgroup v2 or two of v1.
func readCgroupQuota(root fs.FS, directory string) float64 {
	var text []byte
	for _, name := range []string{"cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"} {
		content, _ := fs.ReadFile(root, path.Join(directory, name))
		text = append(text, content...)
	}
	var quota, period float64
	if _, err := fmt.Sscan(string(text), &quota, &period); err != nil || quota <= 0 {
		return math.Inf(1)
	}
	return quota / period
}
