package client

import (
	"cmp"
	"context"
	"slices"
	"sync"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/requestlimit"
)

const (
	// maxDeletionEntryCount is the limit of the API. A larger request is not sent to each partition.
	maxDeletionEntryCount = 1000
	// A deletion gives up on a partition when 1/deletionReserveDivisor of its timeout remains, so that
	// the results of the others reach a remote caller before its deadline.
	deletionReserveDivisor = 10
)

var errDeletionDivided = cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, "the entries are in several partitions")

// splitDeletion is a DeleteObjects in a split bucket. Each part sends the whole request under one request ID.
// The cell applies the entries in the part's range that it owns and that no retained result of that ID covers.
//
// Invariant: all attempts that can apply an entry have the same commit deadline. Each result lasts only until
// its own deadline, so an attempt with a later one could apply the entry again.
type splitDeletion struct {
	client  *Client
	first   *call
	request *cellindexv1.DeleteObjectsRequest
	// template is request without its entries, which the calls share.
	template *cellindexv1.DeleteObjectsRequest
	running  sync.WaitGroup

	mutex sync.Mutex
	// finishedParts have disjoint ranges.
	finishedParts []deletionPart
	// waitingDestinations has an element for each running part, oldest first.
	waitingDestinations []requestlimit.Destination
}

// deletionPart is the call for the entries in one range of keys.
type deletionPart struct {
	keys routing.Span
	// mayCommit is true if an abandoned attempt can have applied entries of keys. It had commitDeadline.
	mayCommit      bool
	commitDeadline int64
	isCharged      bool

	response *cellindexv1.DeleteObjectsResponse
	err      error
}

func hasValidEntryCount(request *cellindexv1.DeleteObjectsRequest) bool {
	return len(request.GetObjects()) > 0 && len(request.GetObjects()) <= maxDeletionEntryCount
}

// hasEntriesOfOtherRoutes reports whether waiting is a DeleteObjects that a newer map has divided.
func (c *Client) hasEntriesOfOtherRoutes(waiting *call) bool {
	request := waiting.request.GetDeleteObjects()
	if !hasValidEntryCount(request) {
		return false
	}
	route := c.getMap().Lookup(waiting.position).Span
	return route.IsPartial() && slices.ContainsFunc(request.Objects, func(entry *cellindexv1.ObjectIdentifier) bool {
		position := routing.Position{Key: waiting.position.Key, ObjectKey: entry.GetKey()}
		return waiting.deletionKeys.Contains(entry.GetKey()) && !route.Contains(position)
	})
}

func (c *Client) deleteAcrossPartitions(ctx context.Context, first *call) (*cellindexv1.Response, error) {
	timeout := first.expiryTime - first.startTime
	timeout = min(timeout-timeout/deletionReserveDivisor, MaxCommitTimeout)
	ctx, cancel := context.WithTimeout(ctx, first.startTime+timeout-c.now())
	defer cancel()

	request := first.request.GetDeleteObjects()
	if !hasValidEntryCount(request) {
		return c.executeCall(ctx, first.request, false) // The node rejects it.
	}
	d := &splitDeletion{client: c, first: first, request: request, template: request.CloneVT()}
	d.template.Objects = nil
	whole := deletionPart{keys: routing.SingleKeySpan(first.position.Key)}
	if first.finished {
		_, err := first.getResult()
		d.finishPart(ctx, whole, first, err)
	} else {
		d.startParts(ctx, whole)
	}
	var shareChecks sync.WaitGroup
	if reservation := requestlimit.FindReservation(ctx); reservation != nil {
		shareChecks.Go(func() { d.moveShareToWaitingParts(ctx, reservation, cancel) })
	}
	d.running.Wait()
	cancel()
	shareChecks.Wait()
	return d.mergeResults()
}

func (d *splitDeletion) locateEntry(entry *cellindexv1.ObjectIdentifier) routing.Position {
	return routing.Position{Key: d.first.position.Key, ObjectKey: entry.GetKey()}
}

// startParts divides undivided by the routes of the map, and starts the parts that have entries.
func (d *splitDeletion) startParts(ctx context.Context, undivided deletionPart) {
	routingMap, isStarted := d.client.getMap(), make(map[routing.Span]bool)
	for _, entry := range d.request.Objects {
		position, part := d.locateEntry(entry), undivided
		if !undivided.keys.Contains(position) {
			continue
		}
		if part.keys, _ = undivided.keys.Intersect(routingMap.Lookup(position).Span); !isStarted[part.keys] {
			isStarted[part.keys], undivided.isCharged = true, true
			d.running.Go(func() { d.runPart(ctx, part, position.ObjectKey) })
		}
	}
}

func (d *splitDeletion) runPart(ctx context.Context, part deletionPart, partitionKey string) {
	request := d.template.CloneVT()
	request.Objects, request.PartitionKey = d.request.Objects, partitionKey
	started := d.client.newCall(request.Envelope(), d.client.getTimeout(ctx), nil)
	started.generatedID, started.isCharged = d.first.generatedID, part.isCharged
	if part.keys.IsPartial() {
		started.deletionKeys = &cellindexv1.KeyRange{Start: part.keys.StartKey, End: part.keys.EndKey}
	}
	if part.mayCommit {
		started.mayCommit, started.commitDeadline = true, part.commitDeadline
	}
	started.canceled.Store(ctx.Err() != nil)
	destination := d.client.describeDestination(started)
	d.mutex.Lock()
	d.waitingDestinations = append(d.waitingDestinations, destination)
	d.mutex.Unlock()

	_, err := d.client.runCall(ctx, started)

	d.mutex.Lock()
	index := slices.Index(d.waitingDestinations, destination)
	d.waitingDestinations = slices.Delete(d.waitingDestinations, index, index+1)
	d.mutex.Unlock()
	d.finishPart(ctx, part, started, err)
}

// finishPart records the result of the call for part, and starts parts for the keys that it does not cover.
func (d *splitDeletion) finishPart(ctx context.Context, part deletionPart, finished *call, err error) {
	if finished.needsDivision {
		part.mayCommit, part.commitDeadline = finished.mayCommit, finished.commitDeadline
		part.isCharged = finished.isCharged
		d.startParts(ctx, part)
		return
	}
	response := finished.response.GetDeleteObjects()
	switch covered := cmp.Or(response.GetCovered(), finished.failure.GetCovered()); {
	case !covered.Contains(finished.position.ObjectKey):
		response, err = nil, newPartitionError(d.first, finished.position.ObjectKey, covered)
	case covered != nil:
		coveredKeys, uncovered := routing.SingleKeySpan(d.first.position.Key), part
		coveredKeys.StartKey, coveredKeys.EndKey, uncovered.isCharged = covered.Start, covered.End, true
		for _, uncovered.keys = range part.keys.Subtract(coveredKeys) {
			d.startParts(ctx, uncovered)
		}
		part.keys, _ = part.keys.Intersect(coveredKeys)
	}
	if finished.failure.GetCovered() != nil {
		finished.failure.Covered = nil
	}
	part.response, part.err = response, err
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.finishedParts = append(d.finishedParts, part)
}

// mergeResults gives the entries of a failed part its error. It fails only if every part has.
func (d *splitDeletion) mergeResults() (*cellindexv1.Response, error) {
	slices.SortFunc(d.finishedParts, func(a, b deletionPart) int { return routing.CompareStarts(a.keys, b.keys) })
	if !slices.ContainsFunc(d.finishedParts, func(part deletionPart) bool { return part.err == nil }) {
		return nil, slices.MinFunc(d.finishedParts, compareFinality).err
	}
	merged := &cellindexv1.DeleteObjectsResponse{Results: make([]*cellindexv1.DeleteResult, len(d.request.Objects))}
	for _, part := range d.finishedParts {
		if part.err != nil {
			d.copyFailure(merged.Results, part)
		}
	}
	// The result of an earlier call with the request ID can cover the entries of other parts too.
	for _, part := range d.finishedParts {
		if part.err == nil {
			d.copyResponse(merged.Results, part.response)
			merged.ConfigurationRevision = part.response.GetConfigurationRevision()
		}
	}
	merged.Results = slices.DeleteFunc(merged.Results, func(r *cellindexv1.DeleteResult) bool { return r == nil })
	return merged.Envelope(), nil
}

// compareFinality orders failed parts by how much a caller may conclude from their outcome.
func compareFinality(a, b deletionPart) int {
	order := []cellindexv1.Error_Outcome{
		cellindexv1.Error_UNKNOWN, cellindexv1.Error_NOT_APPLIED, cellindexv1.Error_REJECTED,
	}
	return slices.Index(order, cellindexv1.AsError(a.err).Outcome) -
		slices.Index(order, cellindexv1.AsError(b.err).Outcome)
}

// copyFailure sets the elements of results, which has one for each entry, that belong to failed.
func (d *splitDeletion) copyFailure(results []*cellindexv1.DeleteResult, failed deletionPart) {
	for i, entry := range d.request.Objects {
		if failed.keys.Contains(d.locateEntry(entry)) {
			results[i] = &cellindexv1.DeleteResult{
				Key: entry.GetKey(), VersionId: entry.GetVersionId(), Error: cellindexv1.AsError(failed.err),
			}
		}
	}
}

// copyResponse is copyFailure for the entries that response covers. It sets nil for those that a quiet one omits.
func (d *splitDeletion) copyResponse(results []*cellindexv1.DeleteResult, response *cellindexv1.DeleteObjectsResponse) {
	remaining, entryNumber := response.GetResults(), uint32(0)
	for i, entry := range d.request.Objects {
		if !response.GetCovered().Contains(entry.GetKey()) {
			continue
		}
		results[i], entryNumber = nil, entryNumber+1
		if len(remaining) > 0 && remaining[0].Key == entry.GetKey() && remaining[0].VersionId == entry.GetVersionId() &&
			remaining[0].EntryNumber <= entryNumber {
			remaining[0].EntryNumber = 0
			results[i], remaining = remaining[0], remaining[1:]
		}
	}
}
