package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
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
	require.Nil(t, h.evaluator.deliveries.buckets[h.getBucketScope().Key.Start()])
	h.acknowledgeGarbage(delivered[0])
	h.putObject("other", "L0")
	h.requireRejection(pb.Error_LOCATION_COLLECTED, newPut("other", "L1"))

	h.acknowledgeGarbage(delivered...)
	for _, space := range []keyspace{auxiliaryKeyspace, releaseKeyspace} {
		require.NoError(t, kv.Scan(h.store, kv.PrefixRange([]byte{space}), func(key, _ []byte) error {
			return fmt.Errorf("storage key %x has outlived its record", key)
		}))
	}
}

func TestIncompleteImportKeepsALocationPending(t *testing.T) {
	h := buildHistory(t, "put:A delete")
	resolve := func(location string) pb.ResolveLocationResponse_State {
		return h.executeRequest(h.newResolution(location)).GetResolveLocation().State
	}
	require.NoError(t, h.importSegment(newSegment(0, &pb.ObjectVersion{Key: "a"})))
	require.Equal(t, pb.ResolveLocationResponse_PENDING, resolve("B"))
	require.NoError(t, h.importSegment(newLastSegment(1, &pb.ObjectVersion{Key: "k", Location: []byte("B")})))
	require.Equal(t, pb.ResolveLocationResponse_REFERENCED, resolve("B"))
	require.Equal(t, pb.ResolveLocationResponse_UNREFERENCED, resolve("C"))
}
