package index

import (
	"encoding/binary"
	"slices"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// A recovery leaves no garbage record for the writes that it loses, so ResolveLocation frees their bytes. That is
// wrong for a partition or a bucket that was lost as a whole, which an import or a restore can bring back.

const (
	recoveryRecordProtocolVersion = peerpb.ProtocolV6
	// maxIdentifierListCount bounds the size of a bucketRecord. An identifier that is dropped frees no location.
	maxIdentifierListCount = 16
)

// identifierList has 8 bytes for each identifier, the oldest first. It can alias a stored value.
type identifierList []byte

func (l identifierList) contains(id uint64) bool {
	for encoded := range slices.Chunk(l, 8) {
		if len(encoded) == 8 && binary.BigEndian.Uint64(encoded) == id {
			return true
		}
	}
	return false
}

func (l identifierList) addID(id uint64) identifierList {
	if l.contains(id) {
		return l
	}
	return binary.BigEndian.AppendUint64(slices.Clip(l[max(len(l)-8*(maxIdentifierListCount-1), 0):]), id)
}

func (l identifierList) intersect(other identifierList) (common identifierList) {
	for ; len(other) >= 8; other = other[8:] {
		if id := binary.BigEndian.Uint64(other); l.contains(id) {
			common = common.addID(id)
		}
	}
	return common
}

// lostRange has the keys to which hasLostAllRows applies.
type lostRange struct {
	startKey, endKey string
	// intactHistoryIDs follow the loss. Without any, the range is that of the partition.
	intactHistoryIDs identifierList
}

// recoveryRecord is zero in a partition that has never been recovered.
type recoveryRecord struct {
	lost lostRange
	// deletedGeneration is the first bucket that the history with deletionHistoryID has deleted. Only that one can
	// have lost a write to the recovery. In a later history, a restore of it can have been lost as a whole.
	deletedGeneration, deletionHistoryID uint64
}

func (r *recoveryRecord) isZero() bool {
	return len(r.lost.intactHistoryIDs) == 0 && r.deletionHistoryID == 0
}

func (r *recoveryRecord) encode(buffer []byte) []byte {
	buffer = appendField(appendField(buffer, r.lost.startKey), r.lost.endKey)
	buffer = appendInteger(appendField(buffer, []byte(r.lost.intactHistoryIDs)), r.deletedGeneration)
	return appendInteger(buffer, r.deletionHistoryID)
}

func (d *decoder) readRecoveryRecord() recoveryRecord {
	lost := lostRange{d.readString(), d.readString(), d.readField()}
	return recoveryRecord{lost, d.readUnsigned(), d.readUnsigned()}
}

// getLostRange requires hasLostAllRows.
func (b *bucketReader) getLostRange() lostRange {
	if len(b.recoveries.lost.intactHistoryIDs) == 0 {
		return lostRange{startKey: b.start, endKey: b.end}
	}
	return b.recoveries.lost
}

// recordIntactHistory requires hasLostAllRows. A repair sets hasBeenSplit together with the bounds.
func (b *bucketWriter) recordIntactHistory() {
	lost := b.getLostRange()
	if b.hasBeenSplit && b.protocolVersion >= recoveryRecordProtocolVersion &&
		!lost.intactHistoryIDs.contains(b.historyID) {
		lost.intactHistoryIDs = lost.intactHistoryIDs.addID(b.historyID)
		b.recoveries.lost, b.modified = lost, true
	}
}

// canPrecedeLossOfAllRows reports whether a write of key in another history than the present one can do so.
func (b *bucketReader) canPrecedeLossOfAllRows(key string, historyID uint64) bool {
	lost := b.getLostRange()
	return b.hasLostAllRows && isInKeyRange(key, lost.startKey, lost.endKey) &&
		!lost.intactHistoryIDs.contains(historyID)
}

func (b *bucketWriter) recordDeletedGeneration() {
	if r := &b.recoveries; b.historyID != r.deletionHistoryID && b.protocolVersion >= recoveryRecordProtocolVersion {
		r.deletedGeneration, r.deletionHistoryID = b.generation, b.historyID
	}
}

// isGenerationKnown is false for a bucket that a recovery can have lost as a whole.
func (r *bucketRecord) isGenerationKnown(generation, historyID uint64) bool {
	return (r.exists && generation == r.generation) ||
		(historyID != 0 && r.recoveries.deletionHistoryID == historyID && r.recoveries.deletedGeneration == generation)
}

// mergeRecoveries returns the record of b and the following partition, before either is changed.
func (b *bucketReader) mergeRecoveries(upper *bucketReader, historyID uint64, sides [2]MergedSide) recoveryRecord {
	merged := recoveryRecord{lost: b.recoveries.lost}
	for i, side := range [...]recoveryRecord{b.recoveries, upper.recoveries} {
		if side.deletionHistoryID != 0 && side.deletionHistoryID == sides[i].HistoryID {
			merged.deletedGeneration, merged.deletionHistoryID = side.deletedGeneration, historyID
		}
	}
	switch lower, higher := b.getLostRange(), upper.getLostRange(); {
	case !upper.hasLostAllRows:
	case !b.hasLostAllRows:
		merged.lost = upper.recoveries.lost
	default:
		merged.lost = lostRange{
			min(lower.startKey, higher.startKey), max(lower.endKey, higher.endKey),
			lower.intactHistoryIDs.intersect(higher.intactHistoryIDs),
		}
		if lower.endKey == "" || higher.endKey == "" {
			merged.lost.endKey = ""
		}
	}
	return merged
}
