// Package resources measures the resources of this process and its machine, and
// sizes the Go garbage collector for them.
package resources

import (
	"io/fs"
	"os"
	"path"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// fallbackMemoryBytes is assumed on systems without /proc/meminfo.
const fallbackMemoryBytes = 4 << 30

// GetMemoryBytes returns the memory that this process may use: the machine's,
// or the lowest limit of its cgroup and the cgroup's ancestors.
func GetMemoryBytes() int64 { return readMemoryBytes(os.DirFS("/")) }

func readMemoryBytes(root fs.FS) int64 {
	memoryBytes := int64(fallbackMemoryBytes)
	if kibibytes, err := strconv.ParseInt(readField(root, "proc/meminfo", "MemTotal:"), 10, 64); err == nil {
		memoryBytes = kibibytes << 10
	}
	for _, name := range listLimitFiles(root) {
		if limit, err := strconv.ParseInt(readField(root, path.Join("sys/fs/cgroup", name), ""), 10, 64); err == nil {
			memoryBytes = min(memoryBytes, limit)
		}
	}
	return memoryBytes
}

// listLimitFiles returns the paths, below the mount point of cgroup v1 or v2, of
// the memory limits of this process.
func listLimitFiles(root fs.FS) (paths []string) {
	limitFilesByController := map[string][]string{
		"memory": {"memory.limit_in_bytes"},
		"":       {"memory.max", "memory.high"},
	}
	addCgroup := func(controller, cgroup string) {
		for _, name := range limitFilesByController[controller] {
			paths = append(paths, path.Join(controller, cgroup, name))
		}
	}
	for controller := range limitFilesByController {
		addCgroup(controller, "/")
	}
	content, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(content)) {
		_, membership, _ := strings.Cut(strings.TrimSpace(line), ":")
		controller, cgroup, _ := strings.Cut(membership, ":")
		for cgroup = path.Join("/", cgroup); cgroup != "/"; cgroup = path.Dir(cgroup) {
			addCgroup(controller, cgroup)
		}
	}
	return paths
}

// readField returns the first word after prefix in the first line that starts
// with prefix, or "" if the file has none or cannot be read.
func readField(root fs.FS, name, prefix string) string {
	content, _ := fs.ReadFile(root, name)
	for line := range strings.Lines(string(content)) {
		if rest, found := strings.CutPrefix(line, prefix); found {
			word, _, _ := strings.Cut(strings.TrimSpace(rest), " ")
			return word
		}
	}
	return ""
}

// ProcessUsage is what this process has used since it started.
type ProcessUsage struct {
	CPUTime         time.Duration
	PeakMemoryBytes uint64
}

// GetProcessUsage returns the usage that the operating system reports.
func GetProcessUsage() ProcessUsage {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	peakMemoryBytes := uint64(usage.Maxrss)
	if runtime.GOOS != "darwin" {
		peakMemoryBytes <<= 10
	}
	return ProcessUsage{time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), peakMemoryBytes}
}
