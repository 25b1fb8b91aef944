//go:build !long

package floods

import "time"

var sizes = floodSizes{
	partitionCount: 3, partCount: 300, historyLength: 20, sparseUploadCount: 2, openUploadCount: 1000, objectCount: 100,
	concurrency: 64, duration: 300 * time.Millisecond, memoryBudgetMiB: 512, drainTimeout: 30 * time.Second,
}
