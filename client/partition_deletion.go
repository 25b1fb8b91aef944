package client

import (
	"context"
	"sync"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// maxDeletionEntryCount is the limit of the API. A larger request is not sent to each partition.
	maxDeletionEntryCount = 1000
	// A deletion gives up on a partition when 1/deletionReserveDivisor of its timeout remains, so that
	// the results of the others reach a remote caller before its deadline.
	deletionReserveDivisor = 10
)

// splitDeletion is a DeleteObjects in a split bucket. Each partition gets the whole request under one
// request ID, and applies the entries that it owns and that no retained result of that ID covers.
type splitDeletion struct {
	client  *Client
	first   *call
	request *cellindexv1.DeleteObjectsRequest
	// template is request without its entries, which the calls share.
	template *cellindexv1.DeleteObjectsRequest
	// parts has the part that has covered each entry, or failed to, or nil.
	parts []*deletionPart
	// mayCommit is true once a part has failed with an unknown outcome. It may have covered any entry.
	mayCommit bool
}

// deletionPart is the call to one partition.
type deletionPart struct {
	partitionKey string
	response     *cellindexv1.DeleteObjectsResponse
	err          error
}

func (c *Client) deleteAcrossPartitions(ctx context.Context, first *call) (*cellindexv1.Response, error) {
	// With a later deadline, a part could follow a merge that has forgotten the result of an earlier part.
	timeout := first.expiryTime - first.startTime
	timeout = min(timeout-timeout/deletionReserveDivisor, MaxCommitTimeout)
	ctx, cancel := context.WithTimeout(ctx, first.startTime+timeout-c.now())
	defer cancel()

	request := first.request.GetDeleteObjects()
	if len(request.Objects) == 0 || len(request.Objects) > maxDeletionEntryCount {
		return c.executeCall(ctx, first.request, false) // The node rejects it.
	}
	d := &splitDeletion{client: c, first: first, request: request, template: request.CloneVT()}
	d.template.Objects, d.parts = nil, make([]*deletionPart, len(request.Objects))
	if first.response != nil {
		d.recordSuccess(&deletionPart{response: first.response.GetDeleteObjects()})
	}
	for isCharged := first.response != nil; ; isCharged = true {
		isComplete := d.callRemainingPartitions(ctx, isCharged)
		if isComplete {
			return d.mergeResults()
		}
	}
}

// callRemainingPartitions starts a part for each route of the map that has entries without one.
// It reports true if there is none.
func (d *splitDeletion) callRemainingPartitions(ctx context.Context, isCharged bool) (isComplete bool) {
	routingMap, partsByRoute := d.client.getMap(), make(map[routing.Span]*deletionPart)
	assigned := make(map[int]*deletionPart)
	var running sync.WaitGroup
	for i, entry := range d.request.Objects {
		if d.parts[i] != nil {
			continue
		}
		route := routingMap.Lookup(routing.Position{Key: d.first.position.Key, ObjectKey: entry.GetKey()}).Span
		if partsByRoute[route] == nil {
			part, isPartCharged := &deletionPart{partitionKey: entry.GetKey()}, isCharged || len(partsByRoute) > 0
			partsByRoute[route] = part
			running.Go(func() { d.runPart(ctx, part, isPartCharged) })
		}
		assigned[i] = partsByRoute[route]
	}
	running.Wait()
	for _, part := range partsByRoute {
		if part.err == nil {
			d.recordSuccess(part)
		} else if cellindexv1.AsError(part.err).Outcome == cellindexv1.Error_UNKNOWN {
			d.mayCommit = true
		}
	}
	for i, part := range assigned {
		if d.parts[i] == nil && part.err != nil {
			d.parts[i] = part
		}
	}
	return len(partsByRoute) == 0
}

func (d *splitDeletion) runPart(ctx context.Context, part *deletionPart, isCharged bool) {
	request := d.template.CloneVT()
	request.Objects, request.PartitionKey = d.request.Objects, part.partitionKey
	if part.err = checkContext(ctx, d.first.request); part.err != nil {
		return
	}
	started := d.client.newCall(request.Envelope(), d.client.getTimeout(ctx), nil)
	started.generatedID, started.isCharged = d.first.generatedID, isCharged
	response, err := d.client.runCall(ctx, started)
	part.response, part.err = response.GetDeleteObjects(), err
	if covered := part.response.GetCovered(); !covered.Contains(part.partitionKey) {
		part.err = newPartitionError(d.first, part.partitionKey, covered)
	}
}

func (d *splitDeletion) recordSuccess(part *deletionPart) {
	for i, entry := range d.request.Objects {
		if (d.parts[i] == nil || d.parts[i].err != nil) && part.response.GetCovered().Contains(entry.GetKey()) {
			d.parts[i] = part
		}
	}
}

// mergeResults gives the entries of a failed part its error. It fails only if every part has.
func (d *splitDeletion) mergeResults() (*cellindexv1.Response, error) {
	merged, hasSuccess := &cellindexv1.DeleteObjectsResponse{}, false
	entryCounts := map[*deletionPart]uint32{}
	for i, entry := range d.request.Objects {
		part := d.parts[i]
		entryCounts[part]++
		if part.err != nil {
			merged.Results = append(merged.Results, &cellindexv1.DeleteResult{
				Key: entry.GetKey(), VersionId: entry.GetVersionId(), Error: cellindexv1.AsError(d.getError(part)),
			})
			continue
		}
		hasSuccess, merged.ConfigurationRevision = true, part.response.GetConfigurationRevision()
		// A quiet response lacks the entries that have succeeded.
		results := part.response.GetResults()
		if len(results) > 0 && results[0].Key == entry.GetKey() && results[0].VersionId == entry.GetVersionId() &&
			results[0].EntryNumber <= entryCounts[part] {
			results[0].EntryNumber = 0
			merged.Results, part.response.Results = append(merged.Results, results[0]), results[1:]
		}
	}
	if !hasSuccess {
		return nil, d.getError(d.parts[0])
	}
	return merged.Envelope(), nil
}

func (d *splitDeletion) getError(part *deletionPart) error {
	failure := cellindexv1.AsError(part.err)
	if !d.mayCommit || failure.Outcome == cellindexv1.Error_UNKNOWN {
		return part.err
	}
	return cellindexv1.Errorf(cellindexv1.Error_OUTCOME_UNKNOWN,
		"%s: write outcome unknown, because that of another partition is", failure.Message)
}
