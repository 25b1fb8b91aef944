package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestOverdueGarbageFetchStopsWithinALongHistory(t *testing.T) {
	const versionCount, partCount = 20, 1000
	f := newFixture(t)
	f.enableVersioning()
	for writeID := range int64(versionCount) {
		f.putMultipartVersion(100+writeID, partCount)
	}
	f.deleteObject("k", f.putObject("k", "deleted"))
	for _, writeID := range []sequence{100, 101, 102} {
		f.deleteObject("k", writeID.String())
	}
	f.isOverdue = true
	recordCount, totalRowCount := 0, 0
	for request := (&pb.FetchGarbageRequest{MaxRecords: 100}); ; {
		var page *pb.FetchGarbageResponse
		rowCount := f.countScannedRows(func() { page = f.executeRequest(request).GetFetchGarbage() })
		require.Less(t, rowCount, versionCount*partCount/2)
		recordCount, totalRowCount = recordCount+len(page.Records), totalRowCount+rowCount
		if request.Cursor = page.NextCursor; request.Cursor == nil {
			break
		}
	}
	require.Equal(t, 1+3*partCount, recordCount)
	require.Less(t, totalRowCount, 10*versionCount*partCount, "31 pages share one scan of the history")
}

// addLongHistory makes each stage of the search of key "k" take several steps.
func (f *fixture) addLongHistory() (versionIDs []string) {
	for i := range 2 * searchStepSize {
		versionIDs = append(versionIDs, f.putObject("k", fmt.Sprint("filler ", i)))
	}
	return versionIDs
}

func TestHistorySearchSeesWritesBetweenItsCalls(t *testing.T) {
	released := []string{"offered", "current", "promoted", "released", "open", "completed", "aborted", "unreferenced"}
	for callCount, isDelivered := 1, false; !isDelivered; callCount++ {
		f := newFixture(t)
		f.enableVersioning()
		for _, location := range released {
			f.deleteObject("k", f.putObject("k", location))
		}
		releasedID := f.putObject("k", "released")
		f.putObject("k", "promoted")
		newerIDs := append(f.addLongHistory(), f.putObject("k", "current"))
		for i := range searchStepSize {
			f.executeRequest(newPart(f.createUpload("k"), 1, fmt.Sprint("part ", i)))
		}
		parts := map[string]*pb.UploadPartRequest{}
		for _, location := range []string{"open", "completed", "aborted"} {
			parts[location] = newPart(f.createUpload("k"), 1, location)
			f.executeRequest(parts[location])
		}
		f.isOverdue = true
		fetchPage := func() *pb.FetchGarbageResponse {
			return f.executeRequest(&pb.FetchGarbageRequest{MaxRecords: int32(len(released))}).GetFetchGarbage()
		}
		for range callCount {
			isDelivered = isDelivered || len(fetchPage().Records) > 0
		}
		if isDelivered {
			require.Greater(t, callCount, 6)
			break
		}

		for _, versionID := range append(newerIDs, releasedID) {
			f.deleteObject("k", versionID)
		}
		early := fetchPage() // "promoted" is the current version only in this view.
		f.executeRequest(&pb.AbortMultipartUploadRequest{Key: "k", UploadId: parts["aborted"].UploadId})
		f.executeRequest(&pb.CompleteMultipartUploadRequest{
			Key: "k", UploadId: parts["completed"].UploadId,
			Parts: []*pb.CompletedPart{{PartNumber: 1, Etag: parts["completed"].Etag}},
		})
		f.putObject("k", "newest")
		expected := []string{"unreferenced"}
		if len(early.Records) > 0 {
			expected = []string{"offered", "unreferenced"}
		} else {
			f.putObject("k", "offered")
			f.putObject("k", "after the offer")
		}
		page := early
		for len(page.Records) == 0 {
			page = fetchPage()
		}
		var delivered []string
		for _, record := range page.Records {
			delivered = append(delivered, string(record.Location))
		}
		require.Equal(t, expected, delivered, "after %d calls", callCount)
	}
}

func TestHistorySearchSeesANullVersionThatChangesItsSlot(t *testing.T) {
	f := newFixture(t)
	f.putObject("k", "null")
	f.deleteObject("k", "")
	f.scope.WallTime = f.scope.WallTime.Add(1e9)
	f.putObject("k", "null")
	f.enableVersioning()
	for writeID := range int64(3) {
		f.putMultipartVersion(f.scope.WallTime.UnixMicro()+1000+writeID, searchStepSize)
	}
	f.isOverdue = true
	for range 4 {
		require.Empty(t, f.executeRequest(&pb.FetchGarbageRequest{}).GetFetchGarbage().Records)
	}
	require.Len(t, f.scope.Offers.historySearches, 1)
	f.putMultipartVersion(100, 1)
	require.Empty(t, f.scope.Offers.historySearches)
	require.Empty(t, f.listGarbageLocations())
}

func TestMoreLongHistoriesThanSearchesAllFinish(t *testing.T) {
	f := newFixture(t)
	f.enableVersioning()
	var cursors [][]byte
	for i := range maxHistorySearchCount + 2 {
		key := fmt.Sprint("k", i)
		f.deleteObject(key, f.putObject(key, key))
		for range searchStepSize + 2 {
			f.putObject(key, "")
		}
	}
	for request := (&pb.FetchGarbageRequest{MaxRecords: 1}); len(cursors) < maxHistorySearchCount+2; {
		cursors = append(cursors, request.Cursor)
		request.Cursor = f.executeRequest(request).GetFetchGarbage().NextCursor
	}
	f.isOverdue = true
	delivered := map[int]bool{}
	for range 20 {
		for i, cursor := range cursors {
			request := &pb.FetchGarbageRequest{MaxRecords: 1, Cursor: cursor}
			delivered[i] = delivered[i] || len(f.executeRequest(request).GetFetchGarbage().Records) == 1
		}
	}
	for i := range cursors {
		require.True(t, delivered[i], "collector %d", i)
	}
}

// fetchFirstRecord leaves a complete search of the first record's key.
func (f *fixture) fetchFirstRecord() string {
	for f.isOverdue = true; ; {
		if page := f.executeRequest(&pb.FetchGarbageRequest{MaxRecords: 1}).GetFetchGarbage(); len(page.Records) > 0 {
			require.Len(f.t, f.scope.Offers.historySearches, 1)
			return string(page.Records[0].Location)
		}
	}
}

func TestHistorySearchEndsWithARestore(t *testing.T) {
	f := newFixture(t)
	f.enableVersioning()
	f.deleteObject("k", f.putObject("k", "first"))
	f.addLongHistory()
	restoredID := f.putObject("k", "restored")
	earlier := f.copyState()
	f.deleteObject("k", restoredID)
	require.Equal(t, "first", f.fetchFirstRecord())
	require.Len(t, f.restoreFrom(earlier), 1)
	require.Equal(t, []string{"first"}, f.listGarbageLocations())
}

func TestPageChecksTheRecordsThatFollowAHistorySearch(t *testing.T) {
	f := newFixture(t)
	f.enableVersioning()
	for _, location := range []string{"first", "second"} {
		f.deleteObject("k", f.putObject("k", location))
	}
	f.addLongHistory()
	require.Equal(t, "first", f.fetchFirstRecord())
	for _, location := range []string{"referenced", "third"} {
		f.deleteObject("k", f.putObject("k", location))
	}
	f.putObject("k", "referenced")
	require.Equal(t, []string{"first", "second", "third"}, f.listGarbageLocations())
}

func TestHistorySearchOutlastsOnlyTheChangesOfOtherBuckets(t *testing.T) {
	f := newFixture(t)
	f.enableVersioning()
	for _, location := range []string{"first", "second"} {
		f.deleteObject("k", f.putObject("k", location))
	}
	f.addLongHistory()
	routingKey := f.getBucketScope().Key
	f.isOverdue = true
	for callCount, recordCount := 0, 0; recordCount == 0; callCount++ {
		require.Less(t, callCount, 20)
		f.scope.Offers.invalidateBucket(f.scope.Revision, routingKey.Next())
		recordCount = len(f.executeRequest(&pb.FetchGarbageRequest{MaxRecords: 1}).GetFetchGarbage().Records)
	}
	require.Len(t, f.scope.Offers.historySearches, 1)
	f.scope.Offers.invalidateBucket(f.scope.Revision, routingKey)
	require.Empty(t, f.scope.Offers.historySearches)
}
