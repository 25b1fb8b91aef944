//go:build long

package floods

import "time"

var sizes = floodSizes{
	partitionCount: 32, partCount: 10_000, historyLength: 500, sparseUploadCount: 16, openUploadCount: 100_000,
	objectCount: 2000,
	concurrency: 2000, duration: 8 * time.Second, memoryBudgetMiB: 1024, drainTimeout: 5 * time.Second,
}
