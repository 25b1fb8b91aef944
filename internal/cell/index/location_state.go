package index

import (
	"cmp"

	"github.com/vokara/cellindex/internal/base/kv"
)

// locationState says where one object key has a location.
type locationState struct {
	isReferenced bool
	// lastRelease is the newest garbage record that has the location.
	lastRelease recordPosition
}

func (s *locationState) isReleased() bool { return s.lastRelease != recordPosition{} }

func (s *locationState) addRelease(record recordPosition) {
	if record.isAfter(s.lastRelease) {
		s.lastRelease = record
	}
}

// locationStates holds the locations that a search looks for.
type locationStates map[string]*locationState

func (s locationStates) track(location []byte) *locationState {
	state := new(locationState)
	s[string(location)] = state
	return state
}

func (s locationStates) addReference(location []byte, _ int32) {
	if state := s[string(location)]; state != nil {
		state.isReferenced = true
	}
}

func (s locationStates) newReleaseVisitor(item recordPosition) locationVisitor {
	return func(location []byte, partNumber int32) {
		if state := s[string(location)]; state != nil {
			state.addRelease(recordPosition{item.chunk, item.ordinal, partNumber})
		}
	}
}

// A locationVisitor gets a partNumber of 0 for a location that belongs to no part.
type locationVisitor func(location []byte, partNumber int32)

// visitLocations reads a record that holds either a location or the parts of an upload.
func (b *bucketReader) visitLocations(location []byte, upload sequence, visit locationVisitor) error {
	if upload == 0 {
		visit(location, 0)
		return nil
	}
	return b.openParts(upload).scan(1, func(part *partRecord) error {
		visit(part.location, part.number)
		return nil
	})
}

// findReferences sets isReferenced in states from the versions and open uploads of key.
func (b *bucketReader) findReferences(key string, states locationStates) error {
	visitVersion := func(v *version) error { return b.visitLocations(v.location, v.upload, states.addReference) }
	current, err := readEntry(b.reader, encodeCurrentKey(b.routingKey, key))
	if err := cmp.Or(err, visitVersion(&current.version)); err != nil {
		return err
	}
	if b.usage.noncurrent.count > 0 || !b.exists { // An import counts its versions only when it ends.
		err = b.scanHistory(key, latestMarkerSlot, visitVersion)
	}
	if err != nil || b.usage.parts.count == 0 {
		return err
	}
	uploads := encodeShiftedRange(uploadKeyspace, b.routingKey, key, key+"\x00")
	return kv.Scan(b.reader, uploads, func(_, value []byte) error {
		upload, err := decodeUpload(value)
		if err != nil {
			return err
		}
		return b.visitLocations(nil, upload.sequence, states.addReference)
	})
}
