package index

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// TimeSource selects the Scope.Time of a read. The next leader restarts from the logged time, so
// only an answer that is based on it, or on an earlier time, can say that a deadline has passed.
type TimeSource uint8

const (
	// CurrentTime is the leader's span time.
	CurrentTime TimeSource = iota + 1
	// LoggedTime is the span time of the latest applied entry.
	LoggedTime
	// OrphanTime precedes LoggedTime by the delay after which an unreferenced location may be freed.
	OrphanTime
	// DeliveryTime is CurrentTime for a read that also needs Scope.GarbageGracePeriod.
	DeliveryTime
)

// fullDiskRule admits the mutations that free space or do not take much, so that a full cell can be emptied.
type fullDiskRule uint8

const (
	refusedOnFullDisk fullDiskRule = iota + 1
	admittedOnFullDisk
)

// bucketListEffect states whether a mutation can change a listedBucket, which the BucketCache must then drop.
type bucketListEffect uint8

const (
	changesBucketList bucketListEffect = iota + 1
	keepsBucketList
)

// method is a row of the table of methods. Its functions require a request of that method.
type method struct {
	// validate checks the fields other than the names and those that all mutations share.
	validate func(*cellindexv1.Request) error
	// estimateCost returns the work of a valid request in units of one lookup.
	estimateCost func(*cellindexv1.Request) int

	// These are set for a read.
	timeSource TimeSource
	answer     answerFunc[*cellindexv1.Request]

	// These are set for a mutation.
	onFullDisk fullDiskRule
	bucketList bucketListEffect
	findOffer  func(*cellindexv1.Request) offer

	// These are set for a mutation of one bucket. A pointer would move prefetch's bucketReader to the heap.
	prefetch func(bucketReader, *cellindexv1.Request)
	evaluate evaluateFunc[*cellindexv1.Request]

	// These are set for a span-scoped mutation.
	prefetchInSpan func(kv.Reader, routing.Span, *cellindexv1.Request)
	evaluateInSpan spanEvaluateFunc[*cellindexv1.Request]
}

type (
	answerFunc[M any]       = func(*Reader, kv.Reader, Scope, M) (*cellindexv1.Response, error)
	evaluateFunc[M any]     = func(*bucketWriter, M) (*cellindexv1.Response, error)
	spanEvaluateFunc[M any] = func(*Evaluator, kv.Transaction, Scope, M) (*cellindexv1.Response, error)
)

// findMethod requires a request with a body.
func findMethod(request *cellindexv1.Request) *method { return &methods[request.MethodIndex()] }

// EstimateCost returns the work of a valid request in units of one lookup.
func EstimateCost(request *cellindexv1.Request) int { return findMethod(request).estimateCost(request) }

// GetTimeSource returns the time that the Scope of a valid read must have.
func GetTimeSource(request *cellindexv1.Request) TimeSource { return findMethod(request).timeSource }

// IsRefusedOnFullDisk reports whether a valid mutation must fail while a disk of its cell is full.
func IsRefusedOnFullDisk(request *cellindexv1.Request) bool {
	return findMethod(request).onFullDisk != admittedOnFullDisk
}

// unwrapRequest turns a function of the message M into one of its envelope.
func unwrapRequest[M cellindexv1.RequestBody, Result any](apply func(M) Result) func(*cellindexv1.Request) Result {
	return func(request *cellindexv1.Request) Result { return apply(request.Message().(M)) }
}

func defineMethod[M cellindexv1.RequestBody](validate func(M) error, estimateCost func(M) int) *method {
	var message M
	row := findMethod(message.Envelope())
	if row.validate != nil {
		panic("the table of methods has two rows for " + message.Envelope().Method())
	}
	row.validate, row.estimateCost = unwrapRequest(validate), unwrapRequest(estimateCost)
	return row
}

func defineRead[M cellindexv1.RequestBody](
	validate func(M) error, estimateCost func(M) int, timeSource TimeSource, answer answerFunc[M],
) {
	row := defineMethod(validate, estimateCost)
	row.timeSource = timeSource
	row.answer = func(
		r *Reader, view kv.Reader, scope Scope, request *cellindexv1.Request,
	) (*cellindexv1.Response, error) {
		return answer(r, view, scope, request.Message().(M))
	}
}

func defineMutation[M cellindexv1.RequestBody](
	validate func(M) error, estimateCost func(M) int, onFullDisk fullDiskRule, bucketList bucketListEffect,
	findOffer func(M) offer, prefetch func(bucketReader, M), evaluate evaluateFunc[M],
) {
	row := defineMethod(validate, estimateCost)
	row.onFullDisk, row.bucketList, row.findOffer = onFullDisk, bucketList, unwrapRequest(findOffer)
	row.prefetch = func(bucket bucketReader, request *cellindexv1.Request) { prefetch(bucket, request.Message().(M)) }
	row.evaluate = func(bucket *bucketWriter, request *cellindexv1.Request) (*cellindexv1.Response, error) {
		return evaluate(bucket, request.Message().(M))
	}
}

func defineSpanMutation[M cellindexv1.RequestBody](
	validate func(M) error, estimateCost func(M) int, onFullDisk fullDiskRule, bucketList bucketListEffect,
	prefetch func(kv.Reader, routing.Span, M), evaluate spanEvaluateFunc[M],
) {
	row := defineMethod(validate, estimateCost)
	row.onFullDisk, row.bucketList, row.findOffer = onFullDisk, bucketList, unwrapRequest(findNoOffer[M])
	row.prefetchInSpan = func(reader kv.Reader, span routing.Span, request *cellindexv1.Request) {
		prefetch(reader, span, request.Message().(M))
	}
	row.evaluateInSpan = func(
		e *Evaluator, transaction kv.Transaction, scope Scope, request *cellindexv1.Request,
	) (*cellindexv1.Response, error) {
		return evaluate(e, transaction, scope, request.Message().(M))
	}
}
