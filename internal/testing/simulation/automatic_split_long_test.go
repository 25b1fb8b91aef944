//go:build long

package simulation

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const countedKeyPrefix = "k-"

var automaticSplitShapes = []Config{{NodeCount: 5, CellCount: 4}}

func newFaultySplitBucket(region *Region) splitBucket {
	return splitBucket{newInjector(region, []string{bulkName + "/" + bulkName})}
}

// startCountedWrites enables versioning and puts 200 versions per second. The key of call index ends
// with getKeyNumber(index). stopAndCheck requires the number of versions that each call's outcome permits.
func (b splitBucket) startCountedWrites(getKeyNumber func(index int) int) (stopAndCheck func()) {
	_, err := b.writer.client.PutBucketVersioning(b.t.Context(),
		&cellindexv1.PutBucketVersioningRequest{Account: bulkName, Bucket: bulkName, Enabled: true})
	require.NoError(b.t, err)
	var mutex sync.Mutex
	errorsBySize := map[int64]error{}
	stop := b.startCalls(func(index int) {
		_, err := b.writer.client.PutObject(b.t.Context(), &cellindexv1.PutObjectRequest{
			Account: bulkName, Bucket: bulkName, Key: fmt.Sprintf("%s%06d", countedKeyPrefix, getKeyNumber(index)),
			Size: int64(index), Etag: "etag",
		})
		mutex.Lock()
		defer mutex.Unlock()
		errorsBySize[int64(index)] = err
	})
	b.t.Cleanup(stop)
	return func() {
		stop()
		b.waitForOperations()
		versionCounts := b.countVersionsBySize()
		require.NotEmpty(b.t, versionCounts)
		for size, err := range errorsBySize {
			switch {
			case err == nil:
				require.Equal(b.t, 1, versionCounts[size], "versions of the acknowledged call %d", size)
			case cellindexv1.AsError(err).Outcome == cellindexv1.Error_UNKNOWN:
				require.LessOrEqual(b.t, versionCounts[size], 1, "versions of call %d: %v", size, err)
			default:
				require.Zero(b.t, versionCounts[size], "versions of call %d: %v", size, err)
			}
		}
		b.ScrubCells()
		b.RequireEqualReplicas()
	}
}

func (b splitBucket) countVersionsBySize() map[int64]int {
	versionCounts := map[int64]int{}
	request := &cellindexv1.ListObjectVersionsRequest{Account: bulkName, Bucket: bulkName, Prefix: countedKeyPrefix}
	for {
		page, err := b.writer.client.ListObjectVersions(b.t.Context(), request)
		require.NoError(b.t, err)
		for _, version := range page.Versions {
			versionCounts[version.Size]++
		}
		if !page.IsTruncated {
			return versionCounts
		}
		request.KeyMarker, request.VersionIdMarker = page.NextKeyMarker, page.NextVersionIdMarker
	}
}

// injectFaultsDuring starts its faults within a second after the balancer has started an operation of kind.
func (b splitBucket) injectFaultsDuring(kind cellindexv1.Operation_Kind) {
	hasKind := func(operation *cellindexv1.Operation) bool { return operation.Kind == kind }
	require.Eventually(b.t, func() bool {
		list, _ := b.connectToAdmin().ListOperations(b.t.Context(), &cellindexv1.ListOperationsRequest{})
		return slices.ContainsFunc(list.GetOperations(), hasKind)
	}, time.Minute, 100*time.Millisecond, "no operation has kind %v", kind)
	time.Sleep(time.Duration(b.Random.Int64N(int64(time.Second))))
	b.injectFaults(stepCount / 4)
}

func (b splitBucket) waitForSplit() {
	b.WaitUntil("the bucket is split", func(*cellindexv1.RegionStatus) bool { return len(b.listPartitions()) > 1 })
}

func TestRandomFaultsDuringASplitIntoSeveralParts(t *testing.T) {
	runSeeds(t, automaticSplitShapes, func(_ *testing.T, region *Region) {
		b := newFaultySplitBucket(region)
		b.updateAutomation(&cellindexv1.Automation{MaxCellCallsPerSecond: 60})
		stopAndCheck := b.startCountedWrites(func(index int) int { return index % 12 })
		b.injectFaultsDuring(cellindexv1.Operation_SPLIT_BUCKET)
		b.waitForSplit()
		stopAndCheck()
	})
}

func TestRandomFaultsDuringASplitOfAscendingKeys(t *testing.T) {
	runSeeds(t, automaticSplitShapes, func(_ *testing.T, region *Region) {
		b := newFaultySplitBucket(region)
		b.updateAutomation(&cellindexv1.Automation{MaxCellRecordCount: 5000})
		stopAndCheck := b.startCountedWrites(func(index int) int { return index })
		b.injectFaultsDuring(cellindexv1.Operation_SPLIT_BUCKET)
		b.waitForSplit()
		stopAndCheck()
	})
}
