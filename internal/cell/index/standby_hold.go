package index

import (
	"cmp"
	"hash/fnv"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// A standby references the locations that its source has released by changes which it lacks. Its replicator
// therefore keeps a hold in each partition of the source.
//
// Invariant: until a hold expires, FetchGarbage delivers no chunk above its sequence.

const (
	standbyHoldProtocolVersion = peerpb.ProtocolV6
	// maxStandbyHoldCount bounds the size of a bucketRecord. A further hold replaces the one that expires first.
	maxStandbyHoldCount = 8
)

// standbyHold withholds the garbage that one standby can reference.
type standbyHold struct {
	standbyHash uint64
	// The standby has the changes up to sequence.
	sequence sequence
	// advanceTime is the elapsed time at which sequence was set.
	advanceTime time.Duration
}

// standbyHolds is a list of encoded holds, which a write of an object need not decode.
type standbyHolds []byte

func hashStandbyName(name string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(name)) // It never fails.
	return hash.Sum64()
}

func (h standbyHolds) decode() (holds []standbyHold) {
	for d := (decoder{remaining: h}); d.hasMore() && !d.failed; {
		holds = append(holds, standbyHold{d.readUnsigned(), d.readSequence(), time.Duration(d.readInteger())})
	}
	return holds
}

// encodeStandbyHolds combines the holds of one standby, and modifies its argument.
func encodeStandbyHolds(holds []standbyHold) (encoded standbyHolds) {
	slices.SortStableFunc(holds, func(a, b standbyHold) int { return cmp.Compare(b.advanceTime, a.advanceTime) })
	var combined []standbyHold
	for _, hold := range holds {
		if i := findStandbyHold(combined, hold.standbyHash); i >= 0 {
			combined[i].sequence = min(combined[i].sequence, hold.sequence)
		} else if len(combined) < maxStandbyHoldCount {
			combined = append(combined, hold)
		}
	}
	for _, hold := range combined {
		encoded = appendInteger(appendInteger(encoded, hold.standbyHash), hold.sequence)
		encoded = appendInteger(encoded, hold.advanceTime)
	}
	return encoded
}

func findStandbyHold(holds []standbyHold, standbyHash uint64) int {
	return slices.IndexFunc(holds, func(hold standbyHold) bool { return hold.standbyHash == standbyHash })
}

// removeHold returns the holds without that of the named standby.
func (h standbyHolds) removeHold(name string) standbyHolds {
	isNamed := func(hold standbyHold) bool { return hold.standbyHash == hashStandbyName(name) }
	return encodeStandbyHolds(slices.DeleteFunc(h.decode(), isNamed))
}

// mergeHolds returns those of a merged partition, whose elapsedTime can be below that of one side.
func (h standbyHolds) mergeHolds(other standbyHolds, elapsedTime time.Duration) standbyHolds {
	holds := append(h.decode(), other.decode()...)
	for i := range holds {
		holds[i].advanceTime = min(holds[i].advanceTime, elapsedTime)
	}
	return encodeStandbyHolds(holds)
}

// hasHoldWithin reports whether a hold has last advanced after the elapsed time start, and before end.
func (h standbyHolds) hasHoldWithin(start, end time.Duration) bool {
	return slices.ContainsFunc(h.decode(), func(hold standbyHold) bool {
		return start < hold.advanceTime && hold.advanceTime < end
	})
}

// findLastReplicatedChunk returns the highest chunk that no standby holds. Only an existing bucket has holds.
func (r *bucketRecord) findLastReplicatedChunk(scope *Scope) sequence {
	last := endOfChunks
	for _, hold := range r.standbyHolds.decode() {
		if r.exists && scope.Time-scope.SkippedTime-hold.advanceTime < scope.ChangeRetention {
			last = min(last, hold.sequence)
		}
	}
	return last
}

func checkHoldGarbage(m *cellindexv1.HoldGarbageRequest) error {
	return cmp.Or(checkKey(m.Key), checkSize("standby", len(m.Standby), 1, maxStandbySourceSize),
		checkText("standby", m.Standby, maxStandbySourceSize))
}

func (b *bucketWriter) holdGarbage(request *cellindexv1.HoldGarbageRequest) (*cellindexv1.Response, error) {
	switch {
	case b.protocolVersion < standbyHoldProtocolVersion:
		return nil, newProtocolVersionError("HoldGarbage", standbyHoldProtocolVersion)
	case !b.feed.isEnabled:
		return nil, newInvalidBucketState("bucket %q has no change feed, which a hold needs", b.name)
	}
	holds, hash := b.standbyHolds.decode(), hashStandbyName(request.Standby)
	index := findStandbyHold(holds, hash)
	if index < 0 {
		index, holds = len(holds), append(holds, standbyHold{standbyHash: hash, advanceTime: b.spanTime})
	}
	// A mark from before a merge says nothing about the sequences of the other side.
	mark := sequence(request.ReplicatedMark)
	if mark > max(holds[index].sequence, b.lastMerge.sequence) && mark <= b.lastSequence {
		holds[index].sequence, holds[index].advanceTime = mark, b.spanTime
	}
	b.standbyHolds = encodeStandbyHolds(holds)
	return (&cellindexv1.HoldGarbageResponse{Mark: uint64(b.allocateSequence()), EndKey: b.end}).Envelope(), nil
}
