package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// formatVersion1Store writes garbage as format version 1 did: without object keys and releases.
type formatVersion1Store struct {
	kv.Transaction
	t require.TestingT
}

func (s formatVersion1Store) Set(key, value []byte) {
	if key[0] == auxiliaryKeyspace && len(key) == 1+routing.KeySize+legacyReleaseSuffixSize {
		return
	}
	if key[0] == garbageKeyspace {
		var chunk garbageChunk
		require.NoError(s.t, chunk.decode(value))
		for i := range chunk.items {
			chunk.items[i].key = nil
		}
		value = chunk.encode(nil)
	}
	s.Transaction.Set(key, value)
}

func (f *fixture) setFormatVersion1(isEnabled bool) {
	f.evaluator.Flush(f.store)
	if wrapper, isWrapped := f.store.(formatVersion1Store); isWrapped {
		f.store = wrapper.Transaction
	}
	if isEnabled {
		f.store = formatVersion1Store{f.store, f.t}
		// No test has written parts or garbage by now.
		bucket, err := f.evaluator.loadRecord(f.store, f.getBucketScope().Key.Start())
		require.NoError(f.t, err)
		bucket.rows, bucket.modified = legacyRows, true
	}
}

// newKeylessFixture returns a bucket whose search takes several calls, with a keyless record of each location.
func newKeylessFixture(t *testing.T, locations ...string) *fixture {
	f := newFixture(t)
	f.setFormatVersion1(true)
	for _, location := range locations {
		f.putObject("k", location)
	}
	f.deleteObject("k", "")
	f.setFormatVersion1(false)
	f.isOverdue = true
	for i := range 2 * searchStepSize {
		f.putKeys(fmt.Sprint("m", i))
	}
	return f
}

func TestKeylessSearchFindsEachKindOfReference(t *testing.T) {
	f := newKeylessFixture(t, "current", "noncurrent", "part", "unreferenced")
	f.enableVersioning()
	f.putObject("z", "noncurrent")
	for range searchStepSize + 1 {
		f.putObject("z", "current")
	}
	part := newPart(f.createUpload("k"), 1, "part")
	f.executeRequest(part)
	require.Equal(t, []string{"unreferenced"}, f.listGarbageLocations())
	require.EqualValues(t, 1, f.getUsage().GarbageRecordCount)
}

func TestKeylessSearchSeesWritesBetweenItsCalls(t *testing.T) {
	for callCount := 1; callCount <= 3; callCount++ {
		f := newKeylessFixture(t, "offered", "promoted", "released", "unreferenced")
		f.enableVersioning()
		f.putObject("y", "promoted")
		promotingID, releasedID := f.putObject("y", ""), f.putObject("z", "released")
		for range callCount {
			require.Empty(t, f.executeRequest(&pb.FetchGarbageRequest{}).GetFetchGarbage().Records)
		}
		f.putObject("a", "offered")
		f.deleteObject("y", promotingID)
		f.deleteObject("z", releasedID)
		require.Equal(t, []string{"released", "unreferenced"}, f.listGarbageLocations(), "after %d calls", callCount)
	}
}

func TestKeylessSearchScansABucketOnceForManyPages(t *testing.T) {
	f := newKeylessFixture(t, "A", "B", "C")
	request := &pb.FetchGarbageRequest{MaxRecords: 1}
	var pageSizes []int
	for len(pageSizes) == 0 || request.Cursor != nil {
		page := f.executeRequest(request).GetFetchGarbage()
		pageSizes, request.Cursor = append(pageSizes, len(page.Records)), page.NextCursor
	}
	require.Equal(t, []int{0, 0, 1, 1, 1}, pageSizes)
}

func TestNewLeaderRefusesALocationAmongManyDeliveredKeylessRecords(t *testing.T) {
	f := newFixture(t)
	f.setFormatVersion1(true)
	for i := range maxLoadedDeliveryCount + maxPageSize {
		f.putObject("k", fmt.Sprint("location-", i))
	}
	f.setFormatVersion1(false)
	f.fetchGarbage(0)
	f.evaluator.InvalidateDeliveries()
	f.requireRejection(pb.Error_LOCATION_COLLECTED, newPut("k", "location-0"))
	f.requireRejection(pb.Error_LOCATION_COLLECTED, newPut("k", "location-4998"))
	f.putObject("k", "new")
}
