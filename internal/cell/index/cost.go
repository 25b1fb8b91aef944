package index

import (
	"cmp"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// listedEntriesPerLookup is how many entries of a page cost as much as one lookup.
const listedEntriesPerLookup = 16

func estimatePageCost(entryCount int32) int {
	return 1 + int(min(entryCount, maxPageSize))/listedEntriesPerLookup
}

func estimateLookupCost[M cellindexv1.RequestBody](M) int { return 1 }

func estimateFullPageCost[M cellindexv1.RequestBody](M) int { return estimatePageCost(maxPageSize) }

// estimateRewriteCost suits a mutation that can log a stored value of 512 KiB whatever its own size: a chunk of
// garbage, or a bucket's configuration with its copy in the change feed.
func estimateRewriteCost[M cellindexv1.RequestBody](M) int { return estimatePageCost(maxPageSize) }

func estimateListingCost[M interface{ GetMaxKeys() int32 }](request M) int {
	return estimatePageCost(cmp.Or(request.GetMaxKeys(), maxPageSize))
}

// estimateGetObjectCost counts the most parts that the range can select.
func estimateGetObjectCost(request *cellindexv1.GetObjectRequest) int {
	switch {
	case request.Range == nil:
		return 1
	case request.Range.Length == 0:
		return estimatePageCost(maxPageSize)
	}
	return estimatePageCost(int32(min(request.Range.Length/minPartSize+2, maxPageSize)))
}

func estimateDeleteObjectCost(request *cellindexv1.DeleteObjectRequest) int {
	return 1 + len(request.IfNewerNoncurrentWriteIds)
}

func estimateDeleteObjectsCost(request *cellindexv1.DeleteObjectsRequest) int {
	return 1 + len(request.Objects) + countNewerWriteIDs(request)
}

func estimateCompletionCost(request *cellindexv1.CompleteMultipartUploadRequest) int {
	return 1 + len(request.Parts)/listedEntriesPerLookup
}
