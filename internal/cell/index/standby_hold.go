package index

import (
	"cmp"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// A standby references the locations that its source has released by changes which it lacks. Its replicator
// therefore keeps a hold in each partition of the source.
//
// Invariant: FetchGarbage delivers no chunk above the sequence of a hold, and ResolveLocation frees no lost write until
// every hold has advanced in the present history. A hold ends only if its standby has every change, or by a request
// that names it. No time, limit or setting ends one, and a later bucket inherits it.

const (
	standbyHoldProtocolVersion = peerpb.ProtocolV6
	// maxStandbyHoldCount bounds the size of a bucketRecord.
	maxStandbyHoldCount = 16
)

// standbyHold withholds the garbage that one standby can reference.
type standbyHold struct {
	standby string
	// The standby has the changes up to sequence.
	sequence sequence
	// advanceTime is the elapsed time at which sequence was set.
	advanceTime time.Duration
	// historyMark is the first mark of the hold in historyID, the history of its last call, or endOfChunks.
	historyID   uint64
	historyMark sequence
	// isInactive means that the standby has copied nothing from the bucket in its present role.
	isInactive bool
}

// isIgnored takes the standbys that have a hold in the bucket's own source. That hold does not cover what an active
// standby has copied from this bucket, which can lag behind it.
func (h standbyHold) isIgnored(ignoredStandbys []string) bool {
	return h.isInactive && slices.Contains(ignoredStandbys, h.standby)
}

// standbyHolds is a list of encoded holds, which a write of an object need not decode.
type standbyHolds []byte

func (h standbyHolds) decode() (holds []standbyHold) {
	for d := (decoder{remaining: h}); d.hasMore() && !d.failed; {
		holds = append(holds, standbyHold{
			d.readString(), d.readSequence(), time.Duration(d.readInteger()), d.readUnsigned(), d.readSequence(),
			d.readByte() != 0,
		})
	}
	return holds
}

func encodeStandbyHolds(holds []standbyHold) (encoded standbyHolds) {
	for _, hold := range holds {
		encoded = appendInteger(appendInteger(appendField(encoded, hold.standby), hold.sequence), hold.advanceTime)
		encoded = appendInteger(appendInteger(encoded, hold.historyID), hold.historyMark)
		encoded = append(encoded, selectFlag(hold.isInactive, 1))
	}
	return encoded
}

func findStandbyHold(holds []standbyHold, standby string) int {
	return slices.IndexFunc(holds, func(hold standbyHold) bool { return hold.standby == standby })
}

func (h standbyHolds) listStandbys() (names []string) {
	for _, hold := range h.decode() {
		names = append(names, hold.standby)
	}
	return names
}

func (h standbyHolds) removeHold(standby string) standbyHolds {
	isNamed := func(hold standbyHold) bool { return hold.standby == standby }
	return encodeStandbyHolds(slices.DeleteFunc(h.decode(), isNamed))
}

func (h standbyHolds) deactivateHolds() standbyHolds {
	holds := h.decode()
	for i := range holds {
		holds[i].isInactive = true
	}
	return encodeStandbyHolds(holds)
}

// mergeHolds returns those of a merged partition, whose elapsedTime can be below that of one side.
func (h standbyHolds) mergeHolds(other standbyHolds, elapsedTime time.Duration) (merged []standbyHold) {
	for _, hold := range append(h.decode(), other.decode()...) {
		index := findStandbyHold(merged, hold.standby)
		if index < 0 {
			index, merged = len(merged), append(merged, hold)
		}
		merged[index].sequence = min(merged[index].sequence, hold.sequence)
		merged[index].advanceTime = min(merged[index].advanceTime, hold.advanceTime, elapsedTime)
		merged[index].isInactive = merged[index].isInactive && hold.isInactive
		merged[index].historyMark = max(merged[index].historyMark, hold.historyMark)
		if merged[index].historyID != hold.historyID {
			merged[index].historyMark = endOfChunks
		}
	}
	return merged
}

func (r *bucketRecord) checkMergeKeepsHolds(upper *bucketRecord) error {
	if count := len(r.standbyHolds.mergeHolds(upper.standbyHolds, 0)); count > maxStandbyHoldCount {
		return newInvalidBucketState("the partitions of bucket %q have holds of %d standbys, expected at most %d",
			r.name, count, maxStandbyHoldCount)
	}
	return nil
}

// findStoppedStandby returns one whose hold has last advanced before the elapsed time end, or the empty string.
func (h standbyHolds) findStoppedStandby(end time.Duration) string {
	for _, hold := range h.decode() {
		if hold.advanceTime < end {
			return hold.standby
		}
	}
	return ""
}

// findLastReplicatedChunk returns the highest chunk that no other standby holds.
func (r *bucketRecord) findLastReplicatedChunk(ignoredStandbys ...string) sequence {
	last := endOfChunks
	for _, hold := range r.standbyHolds.decode() {
		if !hold.isIgnored(ignoredStandbys) {
			last = min(last, hold.sequence)
		}
	}
	return last
}

// newHold covers all garbage.
func (b *bucketWriter) newHold(standby string) standbyHold {
	return standbyHold{standby: standby, advanceTime: b.spanTime, historyMark: endOfChunks}
}

// adoptHolds gives a recovered partition those that another one has.
func (b *bucketWriter) adoptHolds(standbys []string) {
	for _, standby := range standbys {
		holds := b.standbyHolds.decode()
		if findStandbyHold(holds, standby) < 0 && b.protocolVersion >= standbyHoldProtocolVersion {
			b.standbyHolds, b.modified = encodeStandbyHolds(append(holds, b.newHold(standby))), true
		}
	}
}

// holdsLostWrites reports whether a standby can have a write that the history with historyID lacks.
func (r *bucketRecord) holdsLostWrites(historyID uint64, ignoredStandbys ...string) bool {
	return historyID != 0 && slices.ContainsFunc(r.standbyHolds.decode(), func(hold standbyHold) bool {
		return (hold.historyID != historyID || hold.sequence < hold.historyMark) && !hold.isIgnored(ignoredStandbys)
	})
}

// isMarkValid is false for a mark from before a merge, which says nothing about the sequences of the other side.
func (r *bucketRecord) isMarkValid(mark sequence) bool {
	return mark > r.lastMerge.sequence && mark <= r.lastSequence
}

func checkHoldGarbage(m *cellindexv1.HoldGarbageRequest) error {
	if m.Release && m.Standby == "" {
		return newInvalidArgument("standby is empty, expected a name with release")
	}
	return cmp.Or(checkKey(m.Key), checkText("standby", m.Standby, maxStandbySourceSize),
		checkRange("the length of ignored_standbys", int64(len(m.IgnoredStandbys)), 0, maxStandbyHoldCount))
}

// findHeldGarbage answers the replicator of a standby that has standbys itself. Its removals write garbage too.
func (b *bucketWriter) findHeldGarbage(
	request *cellindexv1.HoldGarbageRequest, response *cellindexv1.HoldGarbageResponse,
) error {
	mark := sequence(request.ReplicatedMark)
	if !b.isMarkValid(mark) {
		mark = b.lastSequence
	}
	replicated := b.findLastReplicatedChunk(request.IgnoredStandbys...)
	// The removal of a lost write leaves no garbage.
	response.Mark, response.HasHeldGarbage = uint64(mark), b.holdsLostWrites(b.historyID, request.IgnoredStandbys...)
	if response.HasHeldGarbage || replicated >= mark {
		return nil
	}
	response.HasHeldGarbage = b.pendingGarbageCount > 0 && replicated < b.pendingChunk && b.pendingChunk <= mark
	return b.visitStreams(func(stream routing.Position) error {
		isFound, err := hasRows(b.reader, encodeChunkRange(stream, replicated+1, mark+1))
		response.HasHeldGarbage = response.HasHeldGarbage || isFound
		return err
	})
}

// holdGarbage also accepts a deleted bucket, which gets no new hold.
func (b *bucketWriter) holdGarbage(request *cellindexv1.HoldGarbageRequest) (*cellindexv1.Response, error) {
	if b.protocolVersion < standbyHoldProtocolVersion {
		return nil, newProtocolVersionError("HoldGarbage", standbyHoldProtocolVersion)
	}
	response := &cellindexv1.HoldGarbageResponse{EndKey: b.end, EarlierHolds: b.standbyHolds.listStandbys()}
	holds, mark := b.standbyHolds.decode(), sequence(request.ReplicatedMark)
	if request.Standby == "" {
		if err := b.findHeldGarbage(request, response); err != nil {
			return nil, err
		}
		return response.Envelope(), nil
	}
	index, isMarkValid := findStandbyHold(holds, request.Standby), b.isMarkValid(mark)
	// Garbage takes a sequence, and a deleted bucket's mark does not. So this standby references no location.
	if request.Release || (!b.exists && (index < 0 || (isMarkValid && mark == b.lastSequence))) {
		b.standbyHolds, b.modified = b.standbyHolds.removeHold(request.Standby), b.modified || index >= 0
		response.HasEnded = true
		return response.Envelope(), nil
	}
	if index < 0 && len(holds) >= maxStandbyHoldCount {
		return nil, cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
			"bucket %q already has holds of %d standbys, such as %q: end one with 'cellindex bucket release-hold'",
			b.name, len(holds), holds[0].standby)
	}
	if index < 0 {
		index, holds = len(holds), append(holds, b.newHold(request.Standby))
		holds[index].isInactive = true
	}
	hold := &holds[index]
	if hold.isInactive = hold.isInactive && request.IsPassedOn; request.IsPassedOn {
		hold.sequence = 0
	}
	// A mark of a lost history can be above the sequences of later garbage.
	isInHistory := hold.historyID == b.historyID && hold.historyMark != endOfChunks
	if isMarkValid && isInHistory && mark > hold.sequence {
		hold.sequence, hold.advanceTime = mark, b.spanTime
	}
	if response.Mark = uint64(b.lastSequence); b.exists {
		response.Mark = uint64(b.allocateSequence())
	}
	if !isInHistory {
		hold.historyID, hold.historyMark = b.historyID, sequence(response.Mark)
	}
	b.standbyHolds, b.modified = encodeStandbyHolds(holds), true
	return response.Envelope(), nil
}
