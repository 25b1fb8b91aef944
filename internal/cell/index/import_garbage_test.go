package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestImportRejectsADeliveredLocation(t *testing.T) {
	for _, imported := range []*pb.ObjectVersion{
		{Key: "k", Location: []byte("A")},
		{Key: "k", Parts: []*pb.Part{{PartNumber: 1, Location: []byte("A")}}},
	} {
		h := buildHistory(t, "put:A delete")
		require.Equal(t, []string{"A"}, h.listGarbageLocations())
		require.ErrorIs(t, h.importSegment(newLastSegment(0, imported)), pb.Error_LOCATION_COLLECTED)
	}
}

func TestIncompleteImportWithholdsGarbage(t *testing.T) {
	h := buildHistory(t, "put:A put:B delete")
	require.NoError(t, h.importSegment(newSegment(0, &pb.ObjectVersion{Key: "a"})))
	require.Empty(t, h.listGarbageLocations())
	require.NoError(t, h.importSegment(newLastSegment(1, &pb.ObjectVersion{Key: "k", Location: []byte("A")})))
	require.Equal(t, []string{"B"}, h.listGarbageLocations())
}

func TestImportInvalidatesAGarbagePageThatWasReadEarlier(t *testing.T) {
	f := newEmptyFixture(t)
	f.requireRejection(pb.Error_NO_SUCH_BUCKET, newPut("k", "A"))
	f.evaluator.Flush(f.store)
	page, err := FetchGarbage(f.store, f.scope, &pb.FetchGarbageRequest{}, func() bool { return false })
	require.NoError(t, err)
	require.True(t, page.HasRecords())

	f.scope.Revision++
	require.NoError(t, f.importSegment(newLastSegment(0, &pb.ObjectVersion{Key: "k", Location: []byte("A")})))
	_, err = f.evaluator.DeliverGarbage(f.store, f.scope, page)
	require.ErrorIs(t, err, pb.Error_UNAVAILABLE)
}

func TestGarbageExportOutlastsTheAcknowledgement(t *testing.T) {
	h := buildHistory(t, "put:A")
	exportGarbage := func() *pb.ExportGarbageResponse {
		h.moveToNewStore()
		export, err := OpenGarbageExport(h.store, h.getBucketScope().Key, testAccount, testBucket)
		require.NoError(t, err)
		page := export.NewPage()
		require.NoError(t, export.ScanLocations(func(released *pb.ReleasedLocation) error {
			page.Locations = append(page.Locations, released)
			return nil
		}))
		return page
	}
	collectedID := h.getObject("k", "").WriteId
	h.applySteps("delete")
	expected := &pb.ExportGarbageResponse{Locations: []*pb.ReleasedLocation{{Location: []byte("A"), Key: "k"}}}
	requireEqualMessages(t, expected, exportGarbage())

	delivered := h.fetchGarbage(0)
	expected.Locations[0].Key, expected.MaxCollectedWriteId = "", collectedID+1
	requireEqualMessages(t, expected, exportGarbage())

	h.acknowledgeGarbage(delivered...)
	expected.Locations = nil
	requireEqualMessages(t, expected, exportGarbage())
}
