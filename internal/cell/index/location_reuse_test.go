package index

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestReferencedLocationIsNeverDelivered(t *testing.T) {
	for steps, expected := range map[string][]string{
		"put:A put:A":                         nil,
		"put:A delete put:A":                  nil,
		"put:A put:B put:A":                   {"B"},
		"put:A put:A delete put:A delete":     {"A"},
		"enable put:A put:A put:B delete:v2":  nil,
		"put:A enable put:A suspend delete":   nil,
		"enable put:A delete:v1 put:A delete": nil,
	} {
		for _, usesFormatVersion1 := range []bool{false, true} {
			h := buildHistory(t, "")
			h.setFormatVersion1(usesFormatVersion1)
			h.applySteps(steps)
			require.Equal(t, expected, h.listGarbageLocations(), steps)
			require.EqualValues(t, len(expected), h.getUsage().GarbageRecordCount, steps)
		}
	}
}

// TestReusedLocationsMatchModel draws the locations of each key from a set of four.
// A location must be delivered exactly once after its last reference is gone.
func TestReusedLocationsMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := &comparison{fixture: drawFixture(t), model: newModel(), keys: []string{"j", "k"}, reusedLocationCount: 4}
		c.setFormatVersion1(rapid.Bool().Draw(t, "starts in format version 1"))
		t.Repeat(map[string]func(*rapid.T){
			"upgrade": func(*rapid.T) { c.setFormatVersion1(false) },
			"mutate":  c.compareMutations,
			"collect": func(t *rapid.T) {
				for _, holder := range append(c.listVersions(), c.uploads...) {
					for _, referenced := range holder.extents {
						delete(c.garbage, referenced.location)
					}
				}
				c.isOverdue = rapid.Bool().Draw(t, "slow disk")
				require.Equal(t, slices.Sorted(maps.Keys(c.garbage)), c.listGarbageLocations())
				c.acknowledgeGarbage(c.fetchGarbage(rapid.Int32Range(0, 3).Draw(t, "page size"))...)
				clear(c.garbage)
				require.Zero(t, c.getUsage().GarbageRecordCount)
			},
		})
	})
}

func TestGracePeriodStartsAtTheLastRelease(t *testing.T) {
	h := buildHistory(t, "put:A delete")
	h.scope.GarbageGracePeriod = time.Hour
	require.Empty(t, h.listGarbageLocations())
	h.scope.Time += time.Hour - 1
	h.applySteps("put:A delete")
	h.scope.Time++
	require.Empty(t, h.listGarbageLocations())
	h.scope.Time += time.Hour
	require.Equal(t, []string{"A"}, h.listGarbageLocations())
}

func TestDeliveredLocationIsRejectedUntilItsAcknowledgement(t *testing.T) {
	for _, usesFormatVersion1 := range []bool{false, true} {
		h := buildHistory(t, "")
		h.setFormatVersion1(usesFormatVersion1)
		h.applySteps("put:A put:B")
		h.setFormatVersion1(false)
		delivered := h.fetchGarbage(0)
		for range 2 {
			h.requireRejection(pb.Error_LOCATION_COLLECTED, newPut("k", "A"))
			h.requireRejection(pb.Error_LOCATION_COLLECTED, newPart(h.createUpload("k"), 1, "A"))
			h.requireRejection(pb.Error_LOCATION_COLLECTED, newUpdate("B", "A"))
			require.EqualValues(t, 1, h.getUsage().GarbageRecordCount)
			h.moveToNewStore()
		}
		h.acknowledgeGarbage(delivered...)
		h.applySteps("put:A delete put:A")
	}
}

func TestDeliveredLocationsAreRejectedBeyondTheCacheLimits(t *testing.T) {
	const recordCount = maxCachedDeliveryCount + 10
	f := newFixture(t)
	for i := range recordCount + 1 {
		f.putObject("k", fmt.Sprint(i))
	}
	delivered := f.fetchGarbage(0)
	require.Len(t, delivered, recordCount)
	for range 2 {
		for _, i := range []int{0, maxLoadedDeliveryCount + 1, recordCount - 1} {
			f.requireRejection(pb.Error_LOCATION_COLLECTED, newPut("k", fmt.Sprint(i)))
		}
		f.putObject("k", "new")
		f.evaluator.Flush(f.store)
		f.evaluator.InvalidateDeliveries()
	}
}

func TestDeliveriesAddNoReadToAPut(t *testing.T) {
	h := buildHistory(t, "put:A put:B")
	expected := h.measureCost(newPut("k", "C"))
	delivered := h.fetchGarbage(0)
	require.Equal(t, expected, h.measureCost(newPut("k", "D")), "before the acknowledgement")
	h.moveToNewStore()
	h.putObject("k", "E")
	require.Equal(t, expected, h.measureCost(newPut("k", "F")), "after the first write of a new leader")
	h.acknowledgeGarbage(delivered...)
	h.moveToNewStore()
	require.Equal(t, expected, h.measureCost(newPut("k", "G")), "after the acknowledgement")
}

func TestFetchWithholdsALocationThatAnUncommittedWriteOffers(t *testing.T) {
	h := buildHistory(t, "put:A put:B delete")
	committed := h.store
	h.moveToNewStore()
	h.scope.Revision = 1
	h.applySteps("put:A")
	fetchCommitted := func() (*pb.Response, error) {
		scope := h.scope
		scope.Revision = 0
		return h.read(committed, scope, (&pb.FetchGarbageRequest{}).Envelope())
	}
	actual, err := fetchCommitted()
	require.NoError(t, err)
	require.Len(t, actual.GetFetchGarbage().Records, 1)
	require.Equal(t, "B", string(actual.GetFetchGarbage().Records[0].Location))
	h.applySteps("put:A")

	for range maxRecentOfferCount {
		h.putObject("other", "C")
	}
	_, err = fetchCommitted()
	require.ErrorIs(t, err, pb.Error_UNAVAILABLE)
}

func TestPageOutlastsAnyNumberOfWritesDuringItsCheck(t *testing.T) {
	h := buildHistory(t, "put:A put:B delete")
	h.evaluator.Flush(h.store)
	page, err := FetchGarbage(h.store, h.scope, &pb.FetchGarbageRequest{}, func() bool { return false })
	require.NoError(t, err)
	h.scope.Revision++
	h.applySteps("put:A")
	for range 2 * maxRecentOfferCount {
		h.putObject("other", "C")
	}
	actual, err := h.evaluator.DeliverGarbage(h.store, h.scope, page)
	require.NoError(t, err)
	require.Len(t, actual.GetFetchGarbage().Records, 1)
	require.Equal(t, "B", string(actual.GetFetchGarbage().Records[0].Location))
}

func (f *fixture) newResolution(location string) *pb.ResolveLocationRequest {
	return &pb.ResolveLocationRequest{BucketId: f.bucketID, Key: "k", Location: []byte(location), WriteDeadline: 1}
}

func TestGarbageOfFormatVersion1IsResolvedAndDelivered(t *testing.T) {
	h := buildHistory(t, "")
	h.setFormatVersion1(true)
	h.applySteps("put:A put:B")
	h.setFormatVersion1(false)
	h.applySteps("delete")
	for _, location := range []string{"A", "B"} {
		actual := h.executeRequest(h.newResolution(location)).GetResolveLocation()
		require.Equal(t, pb.ResolveLocationResponse_GARBAGE, actual.State)
	}
	require.Equal(t, []string{"A", "B"}, h.listGarbageLocations())
	h.acknowledgeGarbage(h.fetchGarbage(0)...)
	require.Equal(t, 1, h.moveToNewStore())
}

func TestResolveLocationCostIgnoresOtherGarbage(t *testing.T) {
	h := buildHistory(t, "put:A put:B")
	expected := h.measureCost(h.newResolution("Z"))
	for i := range 1000 {
		h.putObject("k", fmt.Sprint(i))
	}
	require.Equal(t, expected, h.measureCost(h.newResolution("Z")))
}

func TestNewerRecordIsFoundByAScanAndByTheIndex(t *testing.T) {
	for _, otherRecordCount := range []int{0, maxScannedRecordRatio} {
		h := buildHistory(t, "put:A delete")
		for i := range otherRecordCount + 1 {
			h.putObject("other", fmt.Sprint(i))
		}
		h.applySteps("put:A delete")
		page := h.executeRequest(&pb.FetchGarbageRequest{MaxRecords: 1}).GetFetchGarbage()
		require.Empty(t, page.Records, "the first record of A is obsolete")
		require.Contains(t, h.listGarbageLocations(), "A")
	}
}

func TestFetchOfABucketsWholeGarbageSeeksNoRecord(t *testing.T) {
	measureFetch := func(recordCount int) storageCost {
		f := newFixture(t)
		for i := range recordCount + 1 {
			f.putObject("k", fmt.Sprint(i))
			f.evaluator.Flush(f.store)
		}
		store := &instrumentedStore{Transaction: f.store}
		page, err := FetchGarbage(store, f.scope, &pb.FetchGarbageRequest{}, func() bool { return false })
		require.NoError(t, err)
		require.Len(t, page.records, recordCount)
		store.nextCount = 0
		return store.storageCost
	}
	require.Equal(t, measureFetch(1), measureFetch(100))
}
