package index

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// In a run with usesVersionPuts, the ordinal of an entry is its write ID. It is 0 for a
// null version from before versioning whose time implies its write ID.

const (
	fixtureTimeMs  = 1_800_000_000_000
	impliedWriteID = fixtureTimeMs * microsecondsPerMillisecond
)

func (e *modelEntry) getWriteID() int { return cmp.Or(e.ordinal, impliedWriteID) }

func (m *model) setWriteID(target *modelEntry, writeID int) {
	if target.ordinal = writeID; writeID == impliedWriteID && m.versioning == pb.Bucket_UNVERSIONED {
		target.ordinal = 0
	}
	if m.lastOrdinal = max(m.lastOrdinal, writeID); target.id == sequence(writeID).String() {
		m.ordinals[target.id] = writeID
	}
}

// adoptWriteID follows a write whose ID the index has chosen.
func (c *comparison) adoptWriteID(added *modelEntry) {
	request := &pb.ListObjectVersionsRequest{Prefix: added.key}
	writeID := int(c.executeRequest(request).GetListObjectVersions().Versions[0].WriteId)
	for _, older := range c.histories[added.key][1:] {
		require.Greater(c.t, writeID, older.ordinal)
	}
	c.setWriteID(added, writeID)
}

// drawVersionPut returns a new entry or a variant of a stored one, with a write ID at or near those of its key.
func (c *comparison) drawVersionPut(t *rapid.T) (drawn *modelEntry, writeID int) {
	key := c.drawKey(t)
	writeIDs := []int{c.lastOrdinal + 5, max(c.lastOrdinal-1, 1), 1, 2, impliedWriteID}
	for _, stored := range c.histories[key] {
		writeIDs = append(writeIDs, stored.getWriteID(), stored.getWriteID()+1, max(stored.getWriteID()-1, 1))
	}
	writeID = rapid.SampledFrom(writeIDs).Draw(t, "write ID")
	drawn = &modelEntry{key: key, etag: "y", extents: map[int32]extent{}}
	drawn.id = rapid.SampledFrom([]string{"null", sequence(writeID).String(), "foreign-1", "foreign-2"}).Draw(t, "ID")
	if i := rapid.IntRange(-2, len(c.histories[key])-1).Draw(t, "repeated entry"); i >= 0 {
		*drawn, writeID = *c.histories[key][i], c.histories[key][i].getWriteID()
	}
	if len(drawn.extents) == 0 || rapid.IntRange(0, 3).Draw(t, "changes content") == 0 {
		drawn.extents = map[int32]extent{}
		for _, number := range rapid.SampledFrom([][]int32{{0}, {0}, {1, 3}, nil}).Draw(t, "part numbers") {
			drawn.extents[number] = c.drawExtent(t, key)
		}
	}
	if drawn.isDeleteMarker = len(drawn.extents) == 0; drawn.isDeleteMarker {
		return &modelEntry{key: key, id: drawn.id, isDeleteMarker: true}, writeID
	}
	drawn.etag, drawn.tags = cmp.Or(drawn.etag, "y"), buildTags(rapid.IntRange(0, 1).Draw(t, "tag count"))
	if c.usesLocks && rapid.Bool().Draw(t, "changes lock") {
		drawn.hasLegalHold, drawn.retention = rapid.Bool().Draw(t, "hold"), nil
		if dayCount := rapid.Int64Range(-1, 2).Draw(t, "day count"); dayCount >= 0 {
			drawn.retention = &pb.ObjectRetention{
				Mode:          drawRetentionMode(t),
				RetainUntilMs: c.getTimeMs() + dayCount*dayMs,
			}
		}
	}
	return drawn, writeID
}

func (e *modelEntry) describe(writeID int) *pb.ObjectVersion {
	described := &pb.ObjectVersion{
		Key:                e.key,
		VersionId:          e.id,
		WriteId:            int64(writeID),
		LastModifiedMs:     fixtureTimeMs,
		DeleteMarker:       e.isDeleteMarker,
		Etag:               e.etag,
		Size:               e.sumSizes(),
		Location:           []byte(e.extents[0].location),
		Tags:               e.tags,
		ExtendedAttributes: newExtendedAttributes(e.retention, e.hasLegalHold, nil),
	}
	for _, number := range slices.Sorted(maps.Keys(e.extents)) {
		if part := e.extents[number]; number != 0 {
			described.Parts = append(described.Parts,
				&pb.Part{PartNumber: number, Size: part.size, Location: []byte(part.location)})
		}
	}
	return described
}

func (c *comparison) compareVersionPut(t *rapid.T) {
	next, writeID := c.drawVersionPut(t)
	request := &pb.PutVersionRequest{Version: next.describe(writeID), AcceptFreedLocations: true, AllowDeleted: true}
	stored := c.findEntry(next.key, next.id)
	isRepetition := stored != nil && stored.getWriteID() == writeID
	keepsContent := isRepetition && maps.Equal(stored.extents, next.extents)
	if keepsContent && len(request.Version.Parts) > 0 { // The model lacks the ETags that the parts were uploaded with.
		read := &pb.GetObjectRequest{Key: next.key, VersionId: next.id, Range: &pb.ByteRange{}}
		request.Version.Parts = c.executeRequest(read).GetGetObject().Parts
	}
	isSuperseded := stored != nil && writeID < stored.getWriteID()
	conflicts := func(other *modelEntry) bool {
		return other != stored && other.getWriteID() == writeID
	}
	expected := accepted
	switch {
	case c.scope.ProtocolVersion < peerpb.ProtocolV5:
		expected = pb.Error_NOT_IMPLEMENTED
	case c.versioning == pb.Bucket_UNVERSIONED && (next.id != "null" || next.isDeleteMarker),
		!c.hasObjectLock && (next.hasLegalHold || next.retention != nil):
		expected = pb.Error_INVALID_BUCKET_STATE
	case isSuperseded:
	case !isRepetition && slices.ContainsFunc(c.histories[next.key], conflicts):
		expected = pb.Error_PRECONDITION_FAILED
	case !keepsContent && c.isProtected(stored, false), keepsContent && c.weakensLock(stored, next):
		expected = pb.Error_OBJECT_LOCKED
	}
	actual := c.requireOutcome(expected, request).GetPutVersion()
	if actual == nil {
		return
	}
	require.Equal(t, isSuperseded, actual.IsSuperseded, fmt.Sprint(request))
	if isSuperseded {
		require.EqualValues(t, stored.getWriteID(), actual.WriteId)
		return
	}
	require.EqualValues(t, writeID, actual.WriteId)
	if keepsContent {
		stored.tags, stored.retention, stored.hasLegalHold = next.tags, next.retention, next.hasLegalHold
		return
	}
	if c.setWriteID(next, writeID); isRepetition {
		next.ordinal = stored.ordinal
	}
	c.removeEntry(next.key, next.id)
	if null := c.findEntry(next.key, "null"); null != nil && null.ordinal == 0 && writeID < impliedWriteID {
		c.setWriteID(null, impliedWriteID)
	}
	c.histories[next.key] = append(c.histories[next.key], next)
	slices.SortFunc(c.histories[next.key], func(a, b *modelEntry) int { return b.ordinal - a.ordinal })
}

func (m *lockModel) weakensLock(stored, next *modelEntry) bool {
	return (stored.hasLegalHold && !next.hasLegalHold) || (m.isRetained(stored, false) &&
		(next.retention.GetMode() != stored.retention.Mode ||
			next.retention.GetRetainUntilMs() < stored.retention.RetainUntilMs))
}
