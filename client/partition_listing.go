package client

import (
	"context"
	"sort"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// After two empty partitions, a listing probes the next ones in parallel: minProbeCount, and then maxProbeCount.
const (
	minProbeCount = 8
	maxProbeCount = 128
)

// pageView refers to what the responses of all listings of keys have. It is zero for any other response.
type pageView struct {
	nextPartitionKey *string
	isEmpty          bool
}

func viewPage(response *cellindexv1.Response) pageView {
	switch {
	case response.GetListObjects() != nil:
		page := response.GetListObjects()
		return pageView{&page.NextPartitionKey, len(page.Objects)+len(page.CommonPrefixes) == 0}
	case response.GetListObjectVersions() != nil:
		page := response.GetListObjectVersions()
		return pageView{&page.NextPartitionKey, len(page.Versions)+len(page.CommonPrefixes) == 0}
	case response.GetListMultipartUploads() != nil:
		page := response.GetListMultipartUploads()
		return pageView{&page.NextPartitionKey, len(page.Uploads)+len(page.CommonPrefixes) == 0}
	}
	return pageView{}
}

// listingView refers to what the requests of all listings of keys have.
type listingView struct {
	prefix       string
	partitionKey *string
	pageSize     **int32
}

func viewListing(request *cellindexv1.Request) listingView {
	if listing := request.GetListObjects(); listing != nil {
		return listingView{listing.Prefix, &listing.PartitionKey, &listing.MaxKeys}
	}
	if listing := request.GetListObjectVersions(); listing != nil {
		return listingView{listing.Prefix, &listing.PartitionKey, &listing.MaxKeys}
	}
	listing := request.GetListMultipartUploads()
	return listingView{listing.Prefix, &listing.PartitionKey, &listing.MaxUploads}
}

// listAcrossPartitions follows first, whose page is empty, to the next page that is not, or to the end.
// It passes over a partition only on that partition's own answer, so a lost cell fails the listing.
func (c *Client) listAcrossPartitions(ctx context.Context, first *call) (*cellindexv1.Response, error) {
	position, response := first.position, first.response
	for probeCount := 0; !completeResponse(response); probeCount = min(16*probeCount+minProbeCount, maxProbeCount) {
		nextKey := *viewPage(response).nextPartitionKey
		if nextKey <= position.ObjectKey {
			return nil, newPartitionError(first, position.ObjectKey, &cellindexv1.KeyRange{End: nextKey})
		}
		position.ObjectKey = nextKey
		for ; probeCount > 0; probeCount = maxProbeCount {
			var isLast bool
			position.ObjectKey, isLast = c.skipEmptyPartitions(ctx, first.request, position, probeCount)
			if isLast {
				break
			}
		}
		request := first.request.CloneVT()
		*viewListing(request).partitionKey = position.ObjectKey
		var err error
		if response, err = c.executeCall(ctx, request, true); err != nil {
			return nil, err
		}
	}
	return response, nil
}

// skipEmptyPartitions asks up to probeCount partitions from position on for one entry each. It returns a
// key before which they have none. isLast is false if they were all empty, and further partitions follow.
func (c *Client) skipEmptyPartitions(
	ctx context.Context, request *cellindexv1.Request, position routing.Position, probeCount int,
) (key string, isLast bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	key = position.ObjectKey
	probeKeys := append([]string{key}, c.listBoundaries(position, viewListing(request).prefix, probeCount-1)...)
	// Each receives the next partition key after an empty page, and otherwise "".
	nextKeys := make([]chan string, len(probeKeys))
	for i, probeKey := range probeKeys {
		nextKeys[i] = make(chan string, 1)
		probe := request.CloneVT()
		view := viewListing(probe)
		*view.partitionKey, *view.pageSize = probeKey, new(int32(1))
		go func() {
			defer close(nextKeys[i])
			// The call for the page repeats a probe that has failed.
			response, _ := c.executeCall(ctx, probe, true)
			if page := viewPage(response); page.isEmpty {
				nextKeys[i] <- *page.nextPartitionKey
			}
		}()
	}
	// Only the last probe up to key matters. The partitions of earlier ones may be down.
	for previousIndex := -1; ; {
		index := sort.Search(len(probeKeys), func(i int) bool { return probeKeys[i] > key }) - 1
		if index == previousIndex {
			return key, false
		}
		nextKey := <-nextKeys[index]
		if nextKey <= key {
			return key, true
		}
		key, previousIndex = nextKey, index
	}
}
