package index

import (
	"cmp"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// locationState says where one object key has a location.
type locationState struct {
	isReferenced bool
	// lastRelease is the newest garbage record that has the location.
	lastRelease recordPosition
}

func (s *locationState) isReleased() bool { return s.lastRelease != recordPosition{} }

// supersedes reports whether a garbage record of the location is obsolete.
func (s *locationState) supersedes(record recordPosition) bool {
	return s.isReferenced || s.lastRelease.isAfter(record)
}

func (s *locationState) addRelease(record recordPosition) {
	if record.isAfter(s.lastRelease) {
		s.lastRelease = record
	}
}

// locationStates holds the locations that a search looks for.
type locationStates map[string]*locationState

func (s locationStates) trackLocation(location []byte) *locationState {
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
func (b *bucketReader) visitLocations(key, location []byte, upload sequence, visit locationVisitor) error {
	if upload == 0 {
		visit(location, 0)
		return nil
	}
	return b.openParts(string(key), upload).scanParts(1, func(part *partRecord) error {
		visit(part.location, part.number)
		return nil
	})
}

// findReferences sets isReferenced in states from the versions and open uploads of key.
func (b *bucketReader) findReferences(key string, states locationStates) error {
	visitVersion := func(v *version) error {
		return b.visitLocations([]byte(key), v.location, v.upload, states.addReference)
	}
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
		return b.visitUploadLocations([]byte(key), value, states.addReference)
	})
}

func (b *bucketReader) visitUploadLocations(key, encodedUpload []byte, visit locationVisitor) error {
	upload, err := decodeUpload(encodedUpload)
	if err != nil {
		return err
	}
	return b.visitLocations(key, nil, upload.sequence, visit)
}

// scanGarbage visits the records of the chunks in [start, end), one stream after the other. It calls
// beginChunk before each chunk, and treats its error like kv.Scan.
func (b *bucketReader) scanGarbage(
	start, end sequence, visit func(key, location []byte, record recordPosition), beginChunk func(sequence) error,
) error {
	visitChunk := func(number sequence, chunk *garbageChunk, _ int) error {
		err := beginChunk(number)
		for i := 0; err == nil && i < len(chunk.items); i++ {
			item := &chunk.items[i]
			err = b.visitLocations(item.key, item.location, item.upload, func(location []byte, partNumber int32) {
				visit(item.key, location, recordPosition{number, item.ordinal, partNumber})
			})
		}
		return err
	}
	return b.visitStreams(func(stream routing.Position) error {
		return scanChunks(b.reader, encodeChunkRange(stream, start, end), visitChunk)
	})
}
