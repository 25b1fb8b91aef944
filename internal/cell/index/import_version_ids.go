package index

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"
)

const (
	minVersionIDSlotCount = 8
	aliasSize             = 8
)

var versionIDSeed = maphash.MakeSeed()

// versionIDSet holds the version IDs of one key in a batch, which can have millions. It takes about 15 bytes
// beside each ID, where a map would take 100. The zero value is empty.
type versionIDSet struct {
	// records has the size of each ID as one byte, the ID, and the target of its alias.
	records []byte
	// slots is a hash table with linear probing. It holds the offsets of the IDs in records, or 0.
	slots []uint32
	count int
}

func (s *versionIDSet) getID(offset uint32) []byte { return s.records[offset:][:s.records[offset-1]] }

// findSlot returns the slot of id, or the empty one that it would take.
func (s *versionIDSet) findSlot(id []byte) *uint32 {
	for index := maphash.Bytes(versionIDSeed, id); ; index++ {
		if slot := &s.slots[index&uint64(len(s.slots)-1)]; *slot == 0 || bytes.Equal(s.getID(*slot), id) {
			return slot
		}
	}
}

func (s *versionIDSet) containsID(id string) bool { return s.count > 0 && *s.findSlot([]byte(id)) != 0 }

// addID takes a new id of up to maxIdentifierSize bytes. aliasTarget is nullSlot if id needs no alias.
func (s *versionIDSet) addID(id string, aliasTarget sequence) {
	if s.count++; s.count > len(s.slots)*3/4 {
		s.growSlots()
	}
	offset := uint32(len(s.records) + 1)
	s.records = append(append(s.records, byte(len(id))), id...)
	s.records = binary.LittleEndian.AppendUint64(s.records, uint64(aliasTarget))
	*s.findSlot(s.getID(offset)) = offset
}

func (s *versionIDSet) growSlots() {
	previous := s.slots
	s.slots = make([]uint32, max(2*len(previous), minVersionIDSlotCount))
	for _, offset := range previous {
		if offset != 0 {
			*s.findSlot(s.getID(offset)) = offset
		}
	}
}

func (s *versionIDSet) getAliasTarget(offset uint32) sequence {
	return sequence(binary.LittleEndian.Uint64(s.records[int(offset)+len(s.getID(offset)):][:aliasSize]))
}

// drainAliases visits the IDs that need an alias in ascending order, and empties s.
func (s *versionIDSet) drainAliases(visitAlias func(id string, target sequence)) {
	offsets := slices.DeleteFunc(s.slots, func(offset uint32) bool {
		return offset == 0 || s.getAliasTarget(offset) == nullSlot
	})
	slices.SortFunc(offsets, func(a, b uint32) int { return bytes.Compare(s.getID(a), s.getID(b)) })
	for _, offset := range offsets {
		visitAlias(string(s.getID(offset)), s.getAliasTarget(offset))
	}
	// Clearing takes time in proportion to the number of slots.
	if len(s.slots) > minVersionIDSlotCount {
		s.records, s.slots = nil, nil
	}
	clear(s.slots)
	s.records, s.count = s.records[:0], 0
}
