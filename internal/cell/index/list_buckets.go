package index

import (
	"cmp"
	"slices"
	"sort"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// Costs are in units of one scanned bucket record.
const (
	// A call loads no further run after maxListingCost, so that an account with
	// millions of buckets takes turns with the cell's other accounts.
	maxListingCost = maxRunRecordCount
	lookupCost     = 16
	// A scan below minCachedScanCost costs less than the rest of its call.
	minCachedScanCost = 256
)

// bucketListing collects one page of ListBuckets.
type bucketListing struct {
	view     kv.Reader
	revision Revision
	cache    *BucketCache
	request  *cellindexv1.ListBucketsRequest

	cost int
	// candidates holds the matching buckets of each run that has any, in descending
	// order of their first names.
	candidates []sortedBuckets
}

// listBuckets answers for a leading part of the request's span, by merging the
// sorted runs that cover that part.
func listBuckets(view kv.Reader, scope Scope, request *cellindexv1.ListBucketsRequest) (*cellindexv1.Response, error) {
	span, err := parseOptionalSpan(request.Span)
	if err != nil {
		return nil, err
	}
	span.StartKey = ""
	span, _ = span.Intersect(scope.Span)
	span.EndKey = "" // The owner of a first partition lists the bucket.
	listing := bucketListing{
		view:     view,
		revision: scope.Revision,
		cache:    cmp.Or(scope.BucketCache, &BucketCache{}),
		request:  request,
	}
	for remaining := span; ; {
		run, err := listing.loadRun(remaining)
		if err != nil {
			return nil, err
		}
		listing.addCandidates(run.buckets)
		if run.span.Last == span.Last || listing.cost >= maxListingCost {
			return listing.buildPage(routing.Span{First: span.First, Last: run.span.Last}).Envelope(), nil
		}
		remaining.First = run.span.Last.Next()
	}
}

// loadRun returns the run of a leading part of span at the listing's revision.
func (l *bucketListing) loadRun(span routing.Span) (*bucketRun, error) {
	found := l.cache.findRun(l.revision, l.request.Account, span)
	reloadCost := lookupCost * len(found.changedKeys)
	// A run that has grown too much is scanned again, which splits it.
	if found.cached != nil && reloadCost < maxRunRecordCount && len(found.cached.buckets) < 2*maxRunRecordCount {
		l.cost += reloadCost
		run, err := found.cached.reloadKeys(l.view, l.revision, found.changedKeys)
		if err == nil {
			l.cache.storeRun(run)
		}
		return run, err
	}
	run, scanCost, err := scanRun(l.view, l.revision, l.request.Account, found.span)
	l.cost += scanCost
	if err == nil && scanCost >= minCachedScanCost {
		l.cache.storeRun(run)
	}
	return run, err
}

func (l *bucketListing) addCandidates(buckets sortedBuckets) {
	buckets = buckets[buckets.countBelow(max(l.request.Prefix, l.request.ContinuationToken+"\x00")):]
	buckets = buckets[:buckets.countBelow(l.request.Prefix+afterUTF8)]
	if l.request.LastName != "" {
		buckets = buckets[:buckets.countBelow(l.request.LastName+"\x00")]
	}
	l.insertCandidates(buckets)
}

func (l *bucketListing) insertCandidates(buckets sortedBuckets) {
	if len(buckets) > 0 {
		position := sort.Search(len(l.candidates), func(i int) bool {
			return l.candidates[i][0].name < buckets[0].name
		})
		l.candidates = slices.Insert(l.candidates, position, buckets)
	}
}

func (l *bucketListing) buildPage(covered routing.Span) *cellindexv1.ListBucketsResponse {
	page := &cellindexv1.ListBucketsResponse{Span: covered.Proto()}
	for limit := l.request.PageSize(); len(l.candidates) > 0 && len(page.Buckets) < limit; {
		page.Buckets = append(page.Buckets, l.popLowest().describe())
	}
	if len(l.candidates) > 0 {
		page.NextContinuationToken = page.Buckets[len(page.Buckets)-1].Name
	}
	return page
}

func (l *bucketListing) popLowest() *listedBucket {
	last := len(l.candidates) - 1
	buckets := l.candidates[last]
	l.candidates = l.candidates[:last]
	l.insertCandidates(buckets[1:])
	return &buckets[0]
}
