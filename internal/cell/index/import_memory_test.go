package index

import (
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

// rowCounter is a RowWriter that keeps no row.
type rowCounter struct{ rowCount int }

func (c *rowCounter) Set(_, _ []byte) { c.rowCount++ }

func measureLiveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestImportMemoryIsProportionalToTheBatchSize(t *testing.T) {
	const versionCount = 100_000
	f := newFixture(t) // Its empty bucket makes the import need a preparation.
	f.evaluator.Flush(f.store)
	initialHeapSize, rows := measureLiveHeap(), &rowCounter{}
	segment := f.addRoutineOptions(newSegment(0))
	for index := range int64(versionCount) {
		id := strconv.FormatInt(index, 36)
		segment.Versions = append(segment.Versions, &pb.ObjectVersion{Key: "k", VersionId: id, Location: []byte(id)})
	}
	batchSize := segment.SizeVT()
	opened, err := OpenImport(f.store, f.getBucketScope(), segment, rows)
	require.NoError(t, err)
	require.True(t, opened.NeedsPreparation())
	require.NoError(t, opened.AddSegment(t.Context(), f.store, segment))
	require.Less(t, measureLiveHeap()-initialHeapSize, 3*batchSize)

	repeated := newSegment(versionCount, &pb.ObjectVersion{Key: "k", VersionId: "a"})
	require.ErrorContains(t, opened.AddSegment(t.Context(), f.store, repeated), "repeats an earlier one")
	opened.Close()
	require.Equal(t, 2*versionCount+claimPartitionCount, rows.rowCount, "each version has an alias")
}
