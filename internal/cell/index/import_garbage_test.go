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

func TestImportThatAllowsSharedLocationsRefusesAFreedOne(t *testing.T) {
	h := buildHistory(t, "put:A")
	exported := h.exportVersions()
	h.applySteps("delete")
	h.acknowledgeGarbage(h.fetchGarbage(0)...)
	err := h.importSegments(&pb.ImportOptions{AllowSharedLocations: true}, newLastSegment(0, exported...))
	require.ErrorContains(t, err, "line 1: a location may have been freed")
}

func TestImportedLocationsAreCheckedAgainstGarbage(t *testing.T) {
	const pending, delivered, acknowledged = 0, 1, 2
	allowsSharing := &pb.ImportOptions{AllowSharedLocations: true}
	for _, test := range []struct {
		stage         int
		key, location string
		writeIDOffset int64
		options       *pb.ImportOptions
		expectedError string
	}{
		{pending, "k", "A", 0, nil, ""},
		{pending, "other", "A", 0, nil, `line 1: location "A" is in a garbage record of another key, "k"`},
		{pending, "other", "A", 0, allowsSharing, ""},
		{delivered, "k", "A", 0, nil, "has been delivered as garbage"},
		{delivered, "other", "A", 0, allowsSharing, `line 1: location "A" has been delivered as garbage`},
		{delivered, "k", "B", 0, nil, ""},
		{acknowledged, "k", "A", 0, nil, "line 1: a location may have been freed"},
		{acknowledged, "k", "A", 0, &pb.ImportOptions{AcceptFreedLocations: true}, ""},
		{acknowledged, "k", "A", 100, nil, ""},
		{acknowledged, "k", "B", 0, nil, ""},
	} {
		for _, batchCount := range []int{1, 2} {
			h := buildHistory(t, "put:A")
			imported := &pb.ObjectVersion{
				Key: test.key, Location: []byte(test.location), BucketVersionCount: new(int64(1)),
				WriteId: h.getObject("k", "").WriteId + test.writeIDOffset,
			}
			h.applySteps("put:B")
			switch test.stage {
			case delivered:
				h.fetchGarbage(0)
			case acknowledged:
				h.acknowledgeGarbage(h.fetchGarbage(0)...)
			}
			h.applySteps("delete")
			segments := []*pb.ImportSegment{newLastSegment(0, imported)}
			if batchCount == 2 {
				segments = []*pb.ImportSegment{newSegment(0, imported), newLastSegment(1)}
			}
			requireErrorText(t, test.expectedError, h.importSegments(test.options, segments...))
		}
	}
}

func TestImportRechecksGarbageThatWasDeliveredDuringItsFirstBatch(t *testing.T) {
	h := buildHistory(t, "put:A delete")
	segment := newLastSegment(0, &pb.ObjectVersion{Key: "k", Location: []byte("A")})
	require.ErrorIs(t, h.importSegment(segment, func() { h.fetchGarbage(0) }), pb.Error_UNAVAILABLE)
	require.ErrorIs(t, h.importSegment(segment), pb.Error_LOCATION_COLLECTED)
}
