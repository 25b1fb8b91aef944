package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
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

func TestPutVersionOfNewLocationsReadsNoHistory(t *testing.T) {
	f := newFixture(t)
	f.enableVersioning()
	f.deleteObject("other", f.putObject("other", "delivered"))
	f.putMultipartVersion(100, 1000)
	require.Len(t, f.listGarbageLocations(), 1)
	request := &pb.PutVersionRequest{
		Version:              &pb.ObjectVersion{Key: "k", VersionId: "new", WriteId: 200, Location: []byte("new")},
		AcceptFreedLocations: true,
	}
	require.Less(t, f.countScannedRows(func() { f.executeRequest(request) }), 10)
}

func TestSparseCompletionCostsOnlyItsListedParts(t *testing.T) {
	const partCount = 1000
	f := newFixture(t)
	uploadID := f.createUpload("k")
	request := &pb.CompleteMultipartUploadRequest{Key: "k", UploadId: uploadID}
	var omitted []string
	for number := range int32(partCount) {
		part := newPart(uploadID, number+1, fmt.Sprintf("%04d", number+1))
		if f.executeRequest(part); part.PartNumber%400 == 0 {
			request.Parts = append(request.Parts, &pb.CompletedPart{PartNumber: part.PartNumber, Etag: part.Etag})
		} else {
			omitted = append(omitted, string(part.Location))
		}
	}
	require.Less(t, f.countScannedRows(func() { f.executeRequest(request) }), 10)
	require.Less(t, f.store.(*instrumentedStore).writeCount, 20)
	require.Equal(t, "0400 0800", formatLocations(f.readRange(0, 0)))
	require.Equal(t, omitted, f.listGarbageLocations())
	f.deleteObject("k", "")
	f.acknowledgeGarbage(f.fetchGarbage(0)...)
	require.Zero(t, f.getUsage().GarbageRecordCount)
}
