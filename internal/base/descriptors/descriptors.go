// Package descriptors divides the file descriptors of a process between their uses, each of which
// enforces its own bound. See journal/bugs/descriptor-limit.md.
package descriptors

const (
	// CountPerReplica covers a replica's log, manifest, lock and directories, and the tables that it writes.
	CountPerReplica = 16
	// CountPerNode covers the connections that a process dials to one node.
	CountPerNode = 4

	maxTableFileCount = 8192
	// maxMarginCount bounds the share of the uses that have no bound of their own.
	maxMarginCount = 1024
)

// GetTableFileLimit returns the number of tables that the stores of a node may keep open.
func GetTableFileLimit() int { return min(getProcessLimit()/8, maxTableFileCount) }

// GetConnectionLimit returns the number of accepted connections that leaves reservedCount descriptors
// to the process. If those are too many, it still returns an eighth, or no peer could connect.
func GetConnectionLimit(reservedCount int) int {
	limit := getProcessLimit()
	return max(limit-min(limit/16, maxMarginCount)-reservedCount, limit/8)
}
