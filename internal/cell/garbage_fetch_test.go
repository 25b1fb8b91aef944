package cell_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/celltest"
)

func (f *fixture) newPutAt(location string) cell.Call {
	call := f.newPut(bucketKey, "k")
	call.Request.GetPutObject().Location = []byte(location)
	return call
}

func (f *fixture) releaseLocation(location string) {
	versionID := f.requireSuccess(f.newPutAt(location)).GetPutObject().VersionId
	deletion := &cellindexv1.DeleteObjectRequest{Account: account, Bucket: bucket, Key: "k", VersionId: versionID}
	f.requireSuccess(f.newCall(bucketKey, deletion.Envelope()))
	time.Sleep(celltest.GarbageGracePeriod)
}

func (f *fixture) newGarbageFetch() cell.Call {
	request := &cellindexv1.FetchGarbageRequest{Span: routing.SingleKeySpan(bucketKey).Proto()}
	return f.newCall(bucketKey, request.Envelope())
}

func TestDeliveredLocationStaysRejectedAfterAPowerLossAndAMove(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		m.source.releaseLocation("A")
		m.source.releaseLocation("A") // The fetch removes the first record.
		m.copyAll()
		records := m.source.requireSuccess(m.source.newGarbageFetch()).GetFetchGarbage().Records
		require.Len(t, records, 1)
		m.source.powerCycle(0)
		m.source.requireFailure(m.source.newPutAt("A"), cellindexv1.Error_LOCATION_COLLECTED)

		m.fenceSource()
		m.activateDestination(m.handOff())
		require.Equal(t, m.source.readSpan(testMove.Span), m.destination.readSpan(testMove.Span))
		m.destination.requireFailure(m.destination.newPutAt("A"), cellindexv1.Error_LOCATION_COLLECTED)
		acknowledgement := &cellindexv1.AcknowledgeGarbageRequest{RecordIds: [][]byte{records[0].RecordId}}
		m.destination.requireSuccess(m.destination.newCall(bucketKey, acknowledgement.Envelope()))
		m.destination.requireSuccess(m.destination.newPutAt("A"))
	})
}

func TestFencedBucketDeliversNoGarbage(t *testing.T) {
	runInTransfer(t, func(_ *testing.T, m *transfer) {
		m.source.releaseLocation("A")
		m.fenceSource()
		m.source.requireFailure(m.source.newGarbageFetch(), cellindexv1.Error_MOVING)
	})
}
