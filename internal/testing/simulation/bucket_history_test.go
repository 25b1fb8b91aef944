package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
)

// versionList is the content of a bucket, in the order of an export.
type versionList []*cellindexv1.ObjectVersion

func (l versionList) omitKeys(keys ...string) versionList {
	return slices.DeleteFunc(slices.Clone(l), func(version *cellindexv1.ObjectVersion) bool {
		return slices.Contains(keys, version.Key)
	})
}

func compareVersions(expected, actual versionList) error {
	for i := range min(len(expected), len(actual)) {
		if !expected[i].EqualVT(actual[i]) {
			return fmt.Errorf("version %d of %d is {%v}, expected {%v} of %d",
				i, len(actual), actual[i], expected[i], len(expected))
		}
	}
	if len(expected) != len(actual) {
		return fmt.Errorf("it has %d versions, expected %d", len(actual), len(expected))
	}
	return nil
}

func listLocations(version *cellindexv1.ObjectVersion) (locations [][]byte) {
	if len(version.Location) > 0 {
		locations = append(locations, version.Location)
	}
	for _, part := range version.Parts {
		locations = append(locations, part.Location)
	}
	return locations
}

// bucketState is the content of a bucket at a time at which no write was in progress.
type bucketState struct {
	time     time.Time
	versions versionList
}

// bucketHistory is every state of a bucket with one writer, and every delivery of its garbage.
type bucketHistory struct {
	name string
	// Only the writer accesses states, and only the collector deliveryTimes, until both have stopped.
	states []bucketState
	feed   feedReplay
	// deliveryTimes holds the first delivery of each location.
	deliveryTimes map[string]time.Time
}

func (h *bucketHistory) getLatestState() bucketState { return h.states[len(h.states)-1] }

// listStatesSince includes the latest state, at the current time.
func (h *bucketHistory) listStatesSince(startTime time.Time) []bucketState {
	isTooOld := func(state bucketState) bool { return state.time.Before(startTime) }
	return append(slices.DeleteFunc(slices.Clone(h.states), isTooOld),
		bucketState{time.Now(), h.getLatestState().versions})
}

// fetchGarbage returns the due records of a bucket. It ignores errors, because the next call gets the same records.
func fetchGarbage(
	ctx context.Context, collector *client.Client, account, bucket string,
) (records []*cellindexv1.GarbageRecord) {
	span := routing.SingleKeySpan(routing.MustParseMap(collector.Map()).Hasher().Key(account, bucket))
	for request := (&cellindexv1.FetchGarbageRequest{Span: span.Proto()}); ; {
		page, _ := collector.FetchGarbage(ctx, request)
		records, request.Cursor = append(records, page.GetRecords()...), page.GetNextCursor()
		if len(request.Cursor) == 0 {
			return records
		}
	}
}

func (h *bucketHistory) collectGarbage(ctx context.Context, collector *client.Client) {
	var recordIDs [][]byte
	for _, record := range fetchGarbage(ctx, collector, account, h.name) {
		if _, isRepeated := h.deliveryTimes[string(record.Location)]; !isRepeated {
			h.deliveryTimes[string(record.Location)] = time.Now()
		}
		recordIDs = append(recordIDs, record.RecordId)
	}
	if len(recordIDs) > 0 {
		_, _ = collector.AcknowledgeGarbage(ctx, &cellindexv1.AcknowledgeGarbageRequest{RecordIds: recordIDs})
	}
}

// checkDeliveries fails if a location was delivered before the last state with it had left the restore window.
func (h *bucketHistory) checkDeliveries() error {
	for _, state := range h.states {
		for _, version := range state.versions {
			for _, location := range listLocations(version) {
				deliveryTime, isDelivered := h.deliveryTimes[string(location)]
				if isDelivered && deliveryTime.Before(state.time.Add(restoreWindow)) {
					return fmt.Errorf("location %s was delivered at %v, but %s/%s referenced it at %v",
						location, deliveryTime, h.name, version.Key, state.time)
				}
			}
		}
	}
	return nil
}
