package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

// newKeylessFixture returns a bucket whose search takes several calls, with a keyless record of each location.
func newKeylessFixture(t *testing.T, locations ...string) *fixture {
	f := newFixture(t)
	f.scope.UsesFormatVersion1 = true
	for _, location := range locations {
		f.putObject("k", location)
	}
	f.deleteObject("k", "")
	f.scope.UsesFormatVersion1, f.isOverdue = false, true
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
