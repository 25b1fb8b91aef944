package workload

import (
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// Operation is a kind of call.
type Operation int

// The operations, followed by their count.
const (
	Get Operation = iota
	Put
	Delete
	List
	OperationCount
)

func (o Operation) String() string { return [...]string{"GET", "PUT", "DELETE", "LIST"}[o] }

// ErrWrongAnswer marks an answer that contradicts the acknowledged writes.
var ErrWrongAnswer = errors.New("wrong answer")

// Call is one request and the check of its answer.
type Call struct {
	Operation   Operation
	BucketIndex int
	Request     *cellindexv1.Request
	// Check returns nil for a correct answer, an ErrWrongAnswer for a wrong
	// one, and err for a failed call. Call it once, on any goroutine.
	Check func(response *cellindexv1.Response, err error) error
}

// Generator draws the calls of a workload. Next is not safe for concurrent use.
type Generator struct {
	dataset   *Dataset
	random    *rand.Rand
	lastWrite writeID
	keyBuffer []byte
	tracker   writeTracker
	// created holds acknowledged new keys, which DELETE consumes, and deleted
	// holds acknowledged deletions, of which absent-key GETs check a sample.
	created, deleted objectQueue
}

// NewGenerator returns a Generator whose choice of operations and keys follows
// seed. Its writes are distinct from those of every other Generator.
func NewGenerator(dataset *Dataset, seed uint64) *Generator {
	return &Generator{
		dataset:   dataset,
		random:    rand.New(rand.NewPCG(seed, 0)),
		lastWrite: writeID(1+rand.Uint64N(1<<writerBits-1)) << sequenceBits,
		created:   make(objectQueue, 1<<18),
		deleted:   make(objectQueue, 16),
	}
}

// Next returns a call that is scheduled at offset from the start of measurement.
func (g *Generator) Next(offset time.Duration) Call {
	spec := &g.dataset.Spec
	call, pattern := g.drawCall(offset)
	switch draw := g.random.Float64(); {
	case pattern == ascendingKeys:
		return g.newAscendingPut(call.BucketIndex)
	case pattern == hotKey && call.Operation == Get:
		return g.newGet(newPreloadedID(call.BucketIndex, hotKeyIndex))
	case pattern == hotKey:
		return g.newOverwrite(newPreloadedID(call.BucketIndex, hotKeyIndex))
	case call.Operation == Get && draw < spec.AbsentGetFraction:
		return g.newAbsentGet(call.BucketIndex)
	case call.Operation == Get:
		return g.newGet(g.drawPopularObject(call.BucketIndex))
	case call.Operation == Put && draw < spec.NewKeyPutFraction:
		return g.newCreate(call.BucketIndex)
	case call.Operation == Put:
		return g.newOverwrite(g.drawPopularObject(call.BucketIndex))
	case call.Operation == Delete:
		return g.newDelete(call.BucketIndex)
	default:
		return g.newList(call.BucketIndex)
	}
}

// NextUnsent is Next without the call's Request and Check.
func (g *Generator) NextUnsent(offset time.Duration) Call {
	call, _ := g.drawCall(offset)
	return call
}

func (g *Generator) drawCall(offset time.Duration) (Call, keyPattern) {
	bucketIndex, pattern := g.drawBucket(offset)
	mix := g.dataset.Spec.Mix
	switch pattern {
	case ascendingKeys:
		mix = Mix{Put: 1}
	case hotKey:
		mix = Mix{Get: mix.Get, Put: mix.Put}
	}
	return Call{Operation: g.drawOperation(mix), BucketIndex: bucketIndex}, pattern
}

func (g *Generator) drawOperation(mix Mix) Operation {
	switch draw := g.random.Float64() * mix.sumWeights(); {
	case draw < mix.Get:
		return Get
	case draw < mix.Get+mix.Put:
		return Put
	case draw < mix.Get+mix.Put+mix.Delete:
		return Delete
	default:
		return List
	}
}

// drawPopularObject scatters the popularity ranks over the bucket by
// multiplying them with a prime above any bucket size, which permutes them.
func (g *Generator) drawPopularObject(bucketIndex int) objectID {
	const prime = 11400714819323198549
	objectCount := g.dataset.Buckets[bucketIndex].ObjectCount
	high, low := bits.Mul64(sampleZipf(g.random, objectCount, g.dataset.Spec.KeyPopularitySkew), prime)
	return newPreloadedID(bucketIndex, bits.Rem64(high, low, objectCount))
}

// drawNeighbor returns the object with the given index in a random directory.
func (g *Generator) drawNeighbor(bucketIndex int, index uint64) objectID {
	return objectID{bucketIndex, index, g.random.Uint64N(g.dataset.Buckets[bucketIndex].ObjectCount)}
}

func (g *Generator) drawAbsentObject(bucketIndex int) objectID {
	return g.drawNeighbor(bucketIndex, absentIndexBit|g.random.Uint64())
}

func (g *Generator) renderKey(id objectID) string {
	g.keyBuffer = g.dataset.appendKey(g.keyBuffer[:0], id)
	return string(g.keyBuffer)
}

// newGetCall passes checkObject nil if the key is absent.
func (g *Generator) newGetCall(id objectID, checkObject func(key string, actual *cellindexv1.Object) error) Call {
	bucket := &g.dataset.Buckets[id.bucketIndex]
	request := &cellindexv1.GetObjectRequest{Account: bucket.Account, Bucket: bucket.Name, Key: g.renderKey(id)}
	return Call{Get, id.bucketIndex, request.Envelope(), func(response *cellindexv1.Response, err error) error {
		if err != nil && !errors.Is(err, cellindexv1.Error_NO_SUCH_KEY) {
			return err
		}
		return bucket.markWrongAnswer(checkObject(request.Key, response.GetGetObject().GetObject()))
	}}
}

func (g *Generator) newGet(id objectID) Call {
	oldestValid := g.tracker.getOldestValid(id)
	return g.newGetCall(id, func(key string, actual *cellindexv1.Object) error {
		if actual == nil {
			return newMissingKeyError(key)
		}
		write, err := g.dataset.checkObject(id, key, actual)
		if err == nil && isStale(write, oldestValid) {
			return fmt.Errorf("key %q has write %#x after the later write %#x was acknowledged",
				key, write, oldestValid)
		}
		return err
	})
}

func newMissingKeyError(key string) error { return fmt.Errorf("preloaded key %q is missing", key) }

// NewAuditCall returns the GET of one preloaded object.
func (g *Generator) NewAuditCall(bucketIndex int, objectIndex uint64) Call {
	return g.newGet(newPreloadedID(bucketIndex, objectIndex))
}

func (g *Generator) newAbsentGet(bucketIndex int) Call {
	const deletedKeyFraction = 0.1
	id := g.drawAbsentObject(bucketIndex)
	if g.random.Float64() < deletedKeyFraction {
		id = g.deleted.popOrDefault(id)
	}
	return g.newGetCall(id, func(key string, actual *cellindexv1.Object) error {
		if actual != nil {
			return fmt.Errorf("key %q exists, but was deleted or never written", key)
		}
		return nil
	})
}

func (g *Generator) newCreate(bucketIndex int) Call {
	g.lastWrite++
	id := g.drawNeighbor(bucketIndex, createdIndexBit|uint64(g.lastWrite))
	request := g.dataset.newPutRequest(id, g.renderKey(id), g.lastWrite)
	return newWriteCall(Put, id, request, func() { g.created.push(id) })
}

func (g *Generator) newOverwrite(id objectID) Call {
	g.lastWrite++
	write, isOrdered := g.lastWrite, g.tracker.beginWrite(id)
	request := g.dataset.newPutRequest(id, g.renderKey(id), write)
	return newWriteCall(Put, id, request, func() { g.tracker.acknowledgeWrite(id, write, isOrdered) })
}

// newDelete deletes the oldest key that g created, or an absent key if none is left.
func (g *Generator) newDelete(bucketIndex int) Call {
	id := g.created.popOrDefault(g.drawAbsentObject(bucketIndex))
	bucket := &g.dataset.Buckets[id.bucketIndex]
	request := &cellindexv1.DeleteObjectRequest{Account: bucket.Account, Bucket: bucket.Name, Key: g.renderKey(id)}
	return newWriteCall(Delete, id, request.Envelope(), func() { g.deleted.push(id) })
}

func newWriteCall(operation Operation, id objectID, request *cellindexv1.Request, onSuccess func()) Call {
	return Call{operation, id.bucketIndex, request, func(_ *cellindexv1.Response, err error) error {
		if err == nil {
			onSuccess()
		}
		return err
	}}
}

func (b *Bucket) markWrongAnswer(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w in %s/%s: %w", ErrWrongAnswer, b.Account, b.Name, err)
}
