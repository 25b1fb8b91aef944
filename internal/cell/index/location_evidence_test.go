package index

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

func TestImportRefusesAFreedLocationWithoutAWriteID(t *testing.T) {
	const deletionTimeMs = 1_800_000_000_000
	for _, test := range []struct {
		lastModifiedMs int64
		options        *pb.ImportOptions
		expectedError  string
	}{
		{deletionTimeMs, nil, "line 1: a location may have been freed"},
		{0, nil, "line 1: a location may have been freed"},
		{0, &pb.ImportOptions{AcceptFreedLocations: true}, ""},
		{deletionTimeMs + 1, nil, ""},
	} {
		h := buildHistory(t, "put:A")
		h.scope.MinIdentifier = deletionTimeMs * 1000
		h.applySteps("delete")
		h.acknowledgeGarbage(h.fetchGarbage(0)...)
		imported := &pb.ObjectVersion{Key: "k", Location: []byte("A"), LastModifiedMs: test.lastModifiedMs}
		requireErrorText(t, test.expectedError, h.importSegments(test.options, newLastSegment(0, imported)))
	}
}

func TestDeliveredLocationIsRefusedUnderAnotherKey(t *testing.T) {
	h := buildHistory(t, "put:A put:B delete")
	h.putObject("sharing", "A")
	delivered := h.fetchGarbage(0)
	for range 2 {
		h.requireRejection(pb.Error_LOCATION_COLLECTED, newPut("other", "A"))
		h.putObject("sharing", "A")
		h.evaluator.InvalidateDeliveries()
	}
	h.putObject("other", "C")
	h.acknowledgeGarbage(delivered[0])
	h.putObject("other", "A")
	h.requireRejection(pb.Error_LOCATION_COLLECTED, newPut("other", "B"))
}

func TestDeliveredLocationIsRefusedUnderAnotherKeyBeyondTheCache(t *testing.T) {
	h := buildHistory(t, "")
	for i := range maxLoadedDeliveryCount + maxPageSize {
		h.putObject("k", fmt.Sprint("L", i))
	}
	delivered := h.fetchGarbage(0)
	h.evaluator.InvalidateDeliveries()
	h.requireRejection(pb.Error_LOCATION_COLLECTED, newPut("other", "L0"))
	require.Nil(t, h.evaluator.deliveries.buckets[h.getBucketScope().Key])
	h.acknowledgeGarbage(delivered[0])
	h.putObject("other", "L0")
	h.requireRejection(pb.Error_LOCATION_COLLECTED, newPut("other", "L1"))

	h.acknowledgeGarbage(delivered...)
	require.NoError(t, kv.Scan(h.store, kv.PrefixRange([]byte{releaseKeyspace}), func(key, _ []byte) error {
		return fmt.Errorf("storage key %x has outlived its record", key)
	}))
}

func TestKnownIssueSharedLocationIsDelivered(t *testing.T) {
	h := buildHistory(t, "put:A")
	h.putObject("other", "A")
	h.applySteps("delete")
	knownissue.ExpectFailure(t, "reused-location", slices.Contains(h.listGarbageLocations(), "A"))
}

func TestKnownIssueAcknowledgedLocationIsAccepted(t *testing.T) {
	h := buildHistory(t, "put:A delete")
	h.acknowledgeGarbage(h.fetchGarbage(0)...)
	_, err := h.tryRequest(newPut("k", "A"))
	knownissue.ExpectFailure(t, "reused-location", err == nil)
}
