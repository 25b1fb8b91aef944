package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

// countScannedRows returns the number of iterator steps of call.
func (f *fixture) countScannedRows(call func()) int {
	f.evaluator.Flush(f.store)
	counter := &instrumentedStore{Transaction: f.store}
	f.store, f.evaluator, f.reader = counter, Evaluator{}, Reader{}
	call()
	return counter.nextCount
}

func (f *fixture) putMultipartVersion(writeID int64, partCount int32) {
	version := &pb.ObjectVersion{Key: "k", VersionId: sequence(writeID).String(), WriteId: writeID}
	for number := range partCount {
		location := fmt.Append(nil, writeID, "/", number)
		version.Parts = append(version.Parts, &pb.Part{PartNumber: number + 1, Location: location})
	}
	f.executeRequest(&pb.PutVersionRequest{Version: version})
}

func TestSmallPutVersionReadsNoPartOfTheStoredVersion(t *testing.T) {
	f := newFixture(t)
	f.enableVersioning()
	f.putMultipartVersion(100, 1000)
	superseded := &pb.PutVersionRequest{
		Version: &pb.ObjectVersion{Key: "k", VersionId: sequence(100).String(), WriteId: 99},
	}
	require.Zero(t, f.countScannedRows(func() {
		require.True(t, f.executeRequest(superseded).GetPutVersion().IsSuperseded)
	}))
}

func TestOverdueGarbageFetchStopsWithinALongHistory(t *testing.T) {
	const versionCount, partCount = 20, 1000
	f := newFixture(t)
	f.enableVersioning()
	for writeID := range int64(versionCount) {
		f.putMultipartVersion(100+writeID, partCount)
	}
	f.deleteObject("k", f.putObject("k", "deleted"))
	f.isOverdue = true
	rowCount := f.countScannedRows(func() { f.executeRequest(&pb.FetchGarbageRequest{}) })
	knownissue.ExpectFailure(t, "long-history-stops-garbage", rowCount >= versionCount*partCount)
}
