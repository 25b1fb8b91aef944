package rowcache

import (
	"bytes"
	"encoding/binary"
	"sync"
)

const (
	minShardSize = 16 << 10
	maxShardSize = 1 << 30
	// maxRecordSize keeps rare large values from evicting many small ones.
	maxRecordSize = 4 << 10

	// A slot is a 16-bit tag of the hash above the record's position, or 0.
	slotSize     = 8
	positionBits = 48
	positionMask = 1<<positionBits - 1
	// A set is the slots that a hash may use: one cache line.
	setSize = 8 * slotSize
	// indexDivisor gives about 1.5 slots per record of typical size.
	indexDivisor = 16
)

// shard is a ring buffer of records with a set-associative index. New records
// overwrite the oldest, so there is no allocator and no eviction list. A record
// that is read shortly before its eviction is appended again, which
// approximates LRU.
type shard struct {
	mutex       sync.Mutex
	index, ring []byte
	// head is the position of the next record. A position counts the bytes
	// ever appended, and its record is intact while head-position <= len(ring).
	head uint64
}

type rowID struct {
	hash        uint64
	partitionID uint32
	key         []byte
}

func (id rowID) tag() uint64 { return id.hash >> 16 << positionBits }

// match is the result of a search. If record is nil, slot is the one to replace.
type match struct {
	record
	slot []byte
	age  uint64
}

func (s *shard) setMemory(index, ring []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.index, s.ring = index, ring
	s.resetHead()
}

// resetHead starts far enough from position 0 that an empty slot counts as overwritten.
func (s *shard) resetHead() { s.head = 2 * uint64(len(s.ring)) }

func (s *shard) locateSet(hash uint64) []byte {
	setCount := uint64(len(s.index) / setSize)
	return s.index[(hash>>32*setCount)>>32*setSize:][:setSize]
}

func (s *shard) findRecord(id rowID) (oldest match) {
	ringSize := uint64(len(s.ring))
	for set := s.locateSet(id.hash); len(set) > 0; set = set[slotSize:] {
		content := binary.LittleEndian.Uint64(set)
		position := content & positionMask
		age := s.head - position
		if content&^positionMask == id.tag() && age <= ringSize {
			if candidate := record(s.ring[position%ringSize:]); candidate.hasID(id) {
				return match{candidate, set, age}
			}
		}
		if age > oldest.age {
			oldest.slot, oldest.age = set, age
		}
	}
	return oldest
}

func (s *shard) isNearEviction(found match) bool { return found.age > uint64(len(s.ring))/4*3 }

// appendRecord points slot at a new record, or empties it if the row is too large.
func (s *shard) appendRecord(slot []byte, id rowID, stamp uint64, row Row) {
	size, ringSize := uint64(recordHeaderSize+len(id.key)+len(row.Value)), uint64(len(s.ring))
	if size > maxRecordSize {
		binary.LittleEndian.PutUint64(slot, 0)
		return
	}
	if remaining := ringSize - s.head%ringSize; remaining < size {
		s.head += remaining
	}
	if s.head > positionMask {
		clear(s.index)
		s.resetHead()
	}
	record(s.ring[s.head%ringSize:][:size]).initialize(id, stamp, row)
	binary.LittleEndian.PutUint64(slot, id.tag()|s.head)
	s.head += size
}

// record is a header with the fields below, then the key, then the value.
type record []byte

const (
	stampOffset         = 0
	partitionOffset     = 8
	keySizeOffset       = 12
	valueCapacityOffset = 14
	valueSizeOffset     = 16
	recordHeaderSize    = 18

	// absentValueSize marks a key that does not exist.
	absentValueSize = 0xffff
)

func (r record) initialize(id rowID, stamp uint64, row Row) {
	binary.LittleEndian.PutUint32(r[partitionOffset:], id.partitionID)
	r.putSize(keySizeOffset, len(id.key))
	r.putSize(valueCapacityOffset, len(row.Value))
	copy(r[recordHeaderSize:], id.key)
	r.overwrite(stamp, row)
}

// overwrite replaces the row in place, and reports whether it fits.
func (r record) overwrite(stamp uint64, row Row) bool {
	if len(row.Value) > r.getSize(valueCapacityOffset) {
		return false
	}
	binary.LittleEndian.PutUint64(r[stampOffset:], stamp)
	valueSize := absentValueSize
	if row.Exists {
		valueSize = copy(r.valueSpace(), row.Value)
	}
	r.putSize(valueSizeOffset, valueSize)
	return true
}

func (r record) copyRow() Row {
	valueSize := r.getSize(valueSizeOffset)
	if valueSize == absentValueSize {
		return Row{}
	}
	value := make([]byte, valueSize)
	copy(value, r.valueSpace())
	return Row{Value: value, Exists: true}
}

func (r record) hasID(id rowID) bool {
	return binary.LittleEndian.Uint32(r[partitionOffset:]) == id.partitionID &&
		bytes.Equal(r[recordHeaderSize:][:r.getSize(keySizeOffset)], id.key)
}

func (r record) stamp() uint64            { return binary.LittleEndian.Uint64(r[stampOffset:]) }
func (r record) valueSpace() []byte       { return r[recordHeaderSize+r.getSize(keySizeOffset):] }
func (r record) getSize(offset int) int   { return int(binary.LittleEndian.Uint16(r[offset:])) }
func (r record) putSize(offset, size int) { binary.LittleEndian.PutUint16(r[offset:], uint16(size)) }
