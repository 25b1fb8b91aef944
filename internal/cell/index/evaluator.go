package index

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// Evaluator turns batches of mutations into writes. It defers the bucket record
// and the garbage records to Flush, so that they cost two storage keys per bucket
// and batch, not per mutation.
//
// The zero Evaluator is ready for use. It is not safe for concurrent use.
type Evaluator struct {
	// batch holds the buckets that the current batch has loaded. They are also
	// the first len(batch) elements of writers; the others are kept for reuse.
	batch   map[routing.Position]*bucketWriter
	writers []*bucketWriter
	// pendingGarbageSize is the total size of the writers' pendingGarbage.
	pendingGarbageSize int
	changes            changeBatch
	// These outlast the batch.
	deliveries deliveryCache
	rewrites   rewriteCounts
	insertions insertionCounts
}

// Evaluate writes the effects of a valid mutation to transaction. The effects
// are complete only after Flush.
//
// A rejection, of type *cellindexv1.Error, can have effects too: the offered
// location becomes garbage. A *LongScanError and ErrNeedsClocks have none. After any other
// error the caller must discard the batch's writes and call Reset.
func (e *Evaluator) Evaluate(
	transaction kv.Transaction,
	scope Scope,
	request *cellindexv1.Request,
) (*cellindexv1.Response, error) {
	row := findMethod(request)
	if row.evaluateInSpan != nil && scope.Rejection == nil {
		return row.evaluateInSpan(e, transaction, scope, request)
	}
	if row.findOffer == nil {
		return nil, fmt.Errorf("method %q is not a mutation", request.Method())
	}
	bucket, err := e.loadPartition(transaction, scope.getPartition())
	if err != nil {
		return nil, err
	}
	if bucket.hasBeenSplit {
		if err := bucket.checkAcceptsRequest(scope.HistoryID, request); err != nil && scope.Rejection == nil {
			return nil, err
		}
	}
	isQuiet := request.GetDeleteObjects().GetQuiet()
	request, covered := selectDeletions(request, &scope)
	offered := row.findOffer(request)
	bucket.lookahead = e.selectLookahead(bucket, scope.Lookahead)
	switch err := e.deliveries.checkOffer(&bucket.bucketReader, offered, bucket.lookahead, searchScanLimit); {
	case errors.Is(err, kv.ErrScanLimit):
		return nil, e.newLongScanError(bucket, request, true)
	case isRejection(err):
		return nil, cmp.Or(scope.Rejection, err)
	case err != nil:
		return nil, err
	}
	bucket.setScope(scope)
	if !bucket.isStored() { // Even a rejection can write the record.
		bucket.account, bucket.name = []byte(request.Account()), []byte(request.Bucket())
		bucket.demotionCheck = scope.findDemotionCheck(&bucket.bucketReader) // It depends on the account.
	}
	previousGarbageSize := len(bucket.pendingGarbage)
	var response *cellindexv1.Response
	if err = scope.Rejection; err == nil {
		err = bucket.checkMayBeginRequest(request, &scope)
	}
	if err == nil {
		response, err = bucket.evaluateRequest(request)
	}
	if errors.Is(err, kv.ErrScanLimit) {
		return nil, e.newLongScanError(bucket, request, false)
	}
	// Recorded any earlier, the offer of a relocation to expected_location would outdate its own Lookahead.
	scope.Offers.addOffer(scope.Key, offered.location, scope.Revision)
	if isRejection(err) && !scope.KeepsOffer {
		bucket.discardOffer(offered, request.BucketID())
	}
	if put := request.GetPutVersion(); put != nil && err == nil {
		e.insertions.addKey(put.Version.Key)
	}
	bucket.flushReleases()
	e.pendingGarbageSize += len(bucket.pendingGarbage) - previousGarbageSize
	switch {
	case covered == nil:
	case err == nil:
		describeCoverage(response.GetDeleteObjects(), covered, isQuiet)
	case scope.SupportsProtocol(peerpb.ProtocolV6):
		err = limitRejection(err, covered)
	}
	return response, err
}

// limitRejection returns a copy of a final rejection that applies only to covered, and any other error unchanged.
func limitRejection(err error, covered *cellindexv1.KeyRange) error {
	rejection, isAPIError := errors.AsType[*cellindexv1.Error](err)
	if !isAPIError || rejection.Outcome != cellindexv1.Error_REJECTED {
		return err
	}
	rejection = rejection.CloneVT()
	rejection.Covered = covered
	return rejection
}

// DeferredSize returns the size of the garbage records and changes that Flush would write, or a larger one.
func (e *Evaluator) DeferredSize() int { return e.pendingGarbageSize + e.changes.addedSize }

// Flush ends the batch by adding its deferred writes to writer. They must commit
// atomically with those of Evaluate.
func (e *Evaluator) Flush(writer kv.Writer) {
	for _, bucket := range e.writers[:len(e.batch)] {
		bucket.writer = writer
		bucket.flushGarbage()
		bucket.flushChanges()
		bucket.flushMergedRanges()
		if bucket.modified {
			bucket.set(encodeBucketKey(bucket.getStart()), bucket.encode(bucket.valueBuffer))
		}
	}
	e.Reset()
}

// Reset ends the batch and drops its deferred writes.
func (e *Evaluator) Reset() {
	for _, bucket := range e.writers[:len(e.batch)] {
		*bucket = bucketWriter{
			bucketReader:    bucketReader{keyBuffer: bucket.keyBuffer},
			valueBuffer:     bucket.valueBuffer,
			attributeBuffer: bucket.attributeBuffer,
			pendingGarbage:  bucket.pendingGarbage[:0],
			pendingReleases: bucket.pendingReleases[:0],
			pendingChanges:  pendingChanges{encoded: bucket.pendingChanges.encoded[:0]},
		}
	}
	clear(e.batch)
	e.pendingGarbageSize, e.changes = 0, changeBatch{changedBuckets: e.changes.changedBuckets[:0]}
}

// loadPartition and loadRecord correspond to bucketReader.load and bucketReader.loadRecord.
func (e *Evaluator) loadPartition(transaction kv.Transaction, partition routing.Span) (*bucketWriter, error) {
	bucket, err := e.loadRecord(transaction, partition.Start())
	if err != nil {
		return nil, err
	}
	return bucket, bucket.checkBounds(partition)
}

func (e *Evaluator) loadRecord(transaction kv.Transaction, start routing.Position) (*bucketWriter, error) {
	bucket := e.batch[start]
	if bucket == nil {
		if e.batch == nil {
			e.batch = map[routing.Position]*bucketWriter{}
		}
		if len(e.batch) == len(e.writers) {
			e.writers = append(e.writers, new(bucketWriter))
		}
		bucket = e.writers[len(e.batch)]
		if err := bucket.loadRecord(transaction, start); err != nil {
			return nil, err
		}
		e.batch[start], bucket.changeBatch = bucket, &e.changes
	}
	bucket.reader, bucket.writer = transaction, transaction
	return bucket, nil
}

// bucketWriter evaluates one batch's mutations of a partition.
//
// Invariant: a method that rejects a request, or returns kv.ErrScanLimit or ErrNeedsClocks, does so before
// its first write, so there is nothing to roll back.
type bucketWriter struct {
	bucketReader
	writer kv.Writer
	// These are from the Scope of the mutation being evaluated.
	spanTime         time.Duration
	wallTimeMs       int64
	minIdentifier    uint64
	identifierClass  IdentifierClass
	protocolVersion  uint32
	isRegionUpgraded bool
	offers           *OfferLog
	revision         Revision
	clocks           VoterClocks
	demotionCheck    demotionCheck
	historyID        uint64
	// changeTime is the span time with its jumps.
	changeTime           time.Duration
	hasDefaultChangeFeed bool
	// Evaluate sets lookahead, which is then not nil, and for a deletion also histories.
	lookahead *Lookahead
	histories historyListing

	// modified is set if the bucketRecord may differ from the stored one.
	modified bool
	// pendingGarbage holds the encoded items of the garbage chunk with the sequence pendingChunk.
	pendingChunk        sequence
	pendingGarbage      []byte
	pendingGarbageCount int
	// pendingReleases is empty between mutations, because the next one may read them.
	pendingReleases []release
	pendingChanges  pendingChanges
	changeBatch     *changeBatch
	// valueBuffer is empty. Values are encoded into its capacity and passed to set.
	valueBuffer []byte
	// attributeBuffer is like valueBuffer, for the attributes of a PUT.
	attributeBuffer []byte
}

func (b *bucketWriter) setScope(scope Scope) {
	b.offers, b.clocks, b.histories = scope.Offers, scope.Clocks, nil
	b.changeTime, b.hasDefaultChangeFeed = scope.Time, scope.HasDefaultChangeFeed
	b.demotionCheck = scope.findDemotionCheck(&b.bucketReader)
	b.spanTime, b.revision = scope.Time-scope.SkippedTime, scope.Revision
	b.wallTimeMs, b.minIdentifier = scope.WallTime.UnixMilli(), scope.MinIdentifier
	b.identifierClass, b.protocolVersion = scope.IdentifierClass, scope.ProtocolVersion
	b.isRegionUpgraded, b.rows = scope.IsRegionUpgraded, b.selectRowEncoding(scope.ProtocolVersion)
	if b.historyID = scope.HistoryID; b.hasLostAllRows {
		b.recordIntactHistory()
	}
}

// set writes a value that was appended to valueBuffer.
func (b *bucketWriter) set(storageKey, value []byte) {
	b.writer.Set(storageKey, value)
	b.valueBuffer = value[:0]
}

func (b *bucketWriter) evaluateRequest(request *cellindexv1.Request) (*cellindexv1.Response, error) {
	if err := b.checkBucket(request); err != nil {
		return nil, err
	}
	if err := b.checkRole(request); err != nil {
		return nil, err
	}
	if err := b.preparePromotions(request); err != nil {
		return nil, err
	}
	response, err := findMethod(request).evaluate(b, request)
	b.addDocumentRevision(response)
	return response, err
}

func evaluateDeleteBucket(b *bucketWriter, _ *cellindexv1.DeleteBucketRequest) (*cellindexv1.Response, error) {
	return b.deleteBucket()
}

// checkBucket rejects a request for a bucket other than the stored one.
func (b *bucketWriter) checkBucket(request *cellindexv1.Request) error {
	account, name := request.Account(), request.Bucket()
	if err := b.checkNames(account, name); err != nil || request.GetCreateBucket() != nil {
		return err
	}
	if !b.exists && (request.GetHoldGarbage() == nil || b.generation == 0) { // A hold outlasts its bucket.
		return newNoSuchBucket(account, name)
	}
	if expectedID := request.BucketID(); expectedID != "" && expectedID != b.id().String() {
		return cellindexv1.Errorf(cellindexv1.Error_NO_SUCH_BUCKET,
			"bucket_id is %s, but bucket %q of account %q has ID %s", expectedID, name, account, b.id())
	}
	return nil
}
