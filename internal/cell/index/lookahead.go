package index

import (
	"errors"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// searchScanLimit is the number of stored keys, deleted ones included, that Evaluate steps
// over to find a location or a bucket's uploads. Admission control charges such a
// mutation as one lookup, so thousands of them can precede another account's.
const searchScanLimit = 256

// Lookahead is the scan that a mutation needs, performed outside the log's order.
//
// Evaluate returns one in a *LongScanError. The caller calls Read once that batch is
// applied, and evaluates the mutation again with Scope.Lookahead. If writes have outdated
// the result meanwhile, Evaluate returns another Lookahead.
type Lookahead struct {
	start   routing.Position
	request *cellindexv1.Request
	// evaluator had rewriteCount for the bucket when it returned the Lookahead.
	evaluator    *Evaluator
	rewriteCount uint64
	// insertionCount is the result of insertionCounts.sumForRequest at that time.
	insertionCount uint32
	// checksOffer means that the search for the offered location is long. filter may be nil.
	checksOffer, isOfferCached bool
	filter                     *deliveryFilter

	// Read sets the other fields from a view at revision.
	revision Revision
	bucket   bucketRecord
	// Each of these is nil unless Read has performed its scan.
	histories    historyListing
	offeredState *locationState
	expectedPart *partSearch
	uploads      *UploadCheck
	// versionStates has the locations of a PutVersion.
	versionStates locationStates
}

// LongScanError is the result of a mutation that has written nothing, because it needs its Lookahead.
type LongScanError struct{ Lookahead *Lookahead }

func (*LongScanError) Error() string { return "the mutation needs a long scan" }

// rewriteCounts counts the changes that can insert old versions, by the last byte of the routing key.
type rewriteCounts [256]uint64

func (c *rewriteCounts) getCounter(routingKey routing.Key) *uint64 {
	return &c[routingKey[routing.KeySize-1]]
}

func (c *rewriteCounts) incrementAll() {
	for i := range c {
		c[i]++
	}
}

func (e *Evaluator) newLongScanError(bucket *bucketWriter, request *cellindexv1.Request, checksOffer bool) error {
	next := &Lookahead{
		start:        bucket.getStart(),
		request:      request,
		evaluator:    e,
		rewriteCount: *e.rewrites.getCounter(bucket.routingKey),
		checksOffer:  checksOffer || bucket.lookahead.checksOffer,
	}
	next.insertionCount = e.insertions.sumForRequest(request)
	if records := e.deliveries.buckets[next.start]; records != nil {
		next.isOfferCached = records.hasLocation(findOffer(request).location)
	} else if next.checksOffer {
		next.filter = e.deliveries.filters.openFilter(&bucket.bucketReader)
	}
	return &LongScanError{next}
}

// emptyLookahead has no results, and is never modified.
var emptyLookahead Lookahead

// selectLookahead returns emptyLookahead unless candidate describes bucket.
func (e *Evaluator) selectLookahead(bucket *bucketWriter, candidate *Lookahead) *Lookahead {
	if candidate == nil || candidate.evaluator != e ||
		candidate.rewriteCount != *e.rewrites.getCounter(bucket.routingKey) ||
		candidate.insertionCount != e.insertions.sumForRequest(candidate.request) ||
		candidate.bucket.generation != bucket.generation {
		return &emptyLookahead
	}
	return candidate
}

// Read performs the scans in view, a consistent snapshot at revision that includes the
// batch which returned a. It may run concurrently with the Evaluator.
func (a *Lookahead) Read(view kv.Reader, revision Revision) error {
	var bucket bucketReader
	if err := bucket.loadRecord(view, a.start); err != nil {
		return err
	}
	a.revision, a.bucket = revision, bucket.bucketRecord
	err := a.readOffer(&bucket)
	switch update := a.request.GetUpdateObjectLocation(); {
	case err != nil || !bucket.exists:
	case update != nil:
		a.expectedPart, err = bucket.searchExpectedPart(update)
	case a.request.GetDeleteBucket() != nil:
		a.uploads, err = bucket.checkAbortedUploads()
	case a.request.GetPutVersion() != nil:
		a.versionStates, err = bucket.searchVersionLocations(a.request.GetPutVersion())
	case mayPromote(a.request):
		a.histories, err = bucket.scanHistories(a.request, isWithinMargin)
	}
	if isRejection(err) {
		return nil // Evaluate finds it without a scan.
	}
	return err
}

func (a *Lookahead) readOffer(bucket *bucketReader) (err error) {
	if !a.checksOffer {
		return nil
	}
	offered := findOffer(a.request)
	if a.filter.excludesOffer(offered) {
		return nil // Another Lookahead has completed the filter, which Evaluate uses.
	}
	if a.filter != nil {
		if err := a.filter.addStoredRecords(bucket); err != nil {
			return err
		}
	}
	a.offeredState, err = bucket.searchOffer(offered, a.isOfferCached)
	if err != nil || a.offeredState.isReleased() {
		return err
	}
	// A keyless record outside the deliveredRange can be delivered before the next evaluation.
	states := locationStates{string(offered.location): a.offeredState}
	return bucket.findReleasesWithoutKey(0, endOfChunks, states)
}

func isRejection(err error) bool {
	_, isAPIError := errors.AsType[*cellindexv1.Error](err)
	return isAPIError
}
