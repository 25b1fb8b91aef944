package index

import (
	"maps"
	"slices"
	"strings"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

// model is the reference implementation of one bucket. It keeps plain lists and
// recomputes every answer from them. IDs are opaque, so the caller supplies those
// that the index chose.
type model struct {
	versioning pb.Bucket_Versioning
	// histories are newest first, and uploads oldest first.
	histories map[string][]*modelEntry
	uploads   []*modelEntry
	garbage   map[string]int64
	// ordinals gives the order of creation of every version ID, also of removed ones.
	ordinals    map[string]int
	keysByID    map[string]string
	lastOrdinal int
	lockModel
}

// modelEntry is a version, a delete marker or an open upload.
type modelEntry struct {
	key, id, etag  string
	ordinal        int
	isDeleteMarker bool
	tags           []*pb.Tag
	retention      *pb.ObjectRetention
	hasLegalHold   bool
	// extents has the key 0 for an object written by a PUT, and part numbers otherwise.
	extents map[int32]extent
}

type extent struct {
	location string
	size     int64
}

const accepted = pb.Error_REASON_UNSPECIFIED

func newModel() *model {
	return &model{
		histories: map[string][]*modelEntry{}, garbage: map[string]int64{},
		ordinals: map[string]int{}, keysByID: map[string]string{},
	}
}

func (e *modelEntry) sumSizes() (size int64) {
	for _, stored := range e.extents {
		size += stored.size
	}
	return size
}

func (m *model) allocateOrdinal() int {
	m.lastOrdinal++
	return m.lastOrdinal
}

func (m *model) findEntry(key, id string) *modelEntry {
	for _, candidate := range m.histories[key] {
		if id == "" || candidate.id == id {
			return candidate
		}
	}
	return nil
}

func (m *model) discardExtents(extents map[int32]extent) {
	for _, discarded := range extents {
		m.garbage[discarded.location] = discarded.size
	}
}

func (m *model) removeEntry(key, id string) {
	if removed := m.findEntry(key, id); removed != nil {
		m.discardExtents(removed.extents)
		m.histories[key] = slices.DeleteFunc(m.histories[key], func(other *modelEntry) bool { return other == removed })
	}
}

func (m *model) addEntry(added *modelEntry) {
	if m.versioning != pb.Bucket_ENABLED {
		added.id = "null"
		m.removeEntry(added.key, "null")
	}
	added.ordinal = m.allocateOrdinal()
	m.addDefaultRetention(added)
	m.ordinals[added.id], m.keysByID[added.id] = added.ordinal, added.key
	m.histories[added.key] = slices.Insert(m.histories[added.key], 0, added)
}

func (m *model) closeUpload(closed *modelEntry) {
	m.uploads = slices.DeleteFunc(m.uploads, func(other *modelEntry) bool { return other == closed })
}

func (m *model) checkConditions(key, id, ifMatch, ifNoneMatch string) pb.Error_Reason {
	target := m.findEntry(key, id)
	isObject := target != nil && !target.isDeleteMarker
	switch {
	case ifMatch != "" && target == nil && id != "":
		return pb.Error_NO_SUCH_VERSION
	case ifMatch != "" && !isObject:
		return pb.Error_NO_SUCH_KEY
	case ifMatch != "" && ifMatch != "*" && ifMatch != target.etag,
		isObject && (ifNoneMatch == "*" || ifNoneMatch == target.etag):
		return pb.Error_PRECONDITION_FAILED
	default:
		return accepted
	}
}

func (m *model) listVersions() (entries []*modelEntry) {
	for _, key := range slices.Sorted(maps.Keys(m.histories)) {
		entries = append(entries, m.histories[key]...)
	}
	return entries
}

func (m *model) isLatest(candidate *modelEntry) bool {
	return m.findEntry(candidate.key, "") == candidate
}

// modelPage has the keys of entries as "key:id" and common prefixes as "<prefix>".
type modelPage struct {
	entries     []string
	isTruncated bool
	// last is the key and ID of the last entry of a truncated page.
	last [2]string
}

// selectPage is the reference procedure for every listing. sorted is in listing
// order. followsMarker selects among the entries whose key is the marker.
func selectPage(sorted []*modelEntry, query listing, followsMarker func(*modelEntry) bool) (result modelPage) {
	var positions [][2]string
	for _, candidate := range sorted {
		remainder, matches := strings.CutPrefix(candidate.key, query.prefix)
		if !matches {
			continue
		}
		position, name := [2]string{candidate.key, candidate.id}, candidate.key+":"+candidate.id
		included := candidate.key > query.marker || (candidate.key == query.marker && followsMarker(candidate))
		if group, _, found := strings.Cut(remainder, query.delimiter); found && query.delimiter != "" {
			commonPrefix := query.prefix + group + query.delimiter
			position, name, included = [2]string{commonPrefix}, "<"+commonPrefix+">", commonPrefix > query.marker
		}
		if included && !slices.Contains(result.entries, name) {
			result.entries, positions = append(result.entries, name), append(positions, position)
		}
	}
	if query.limit == 0 {
		return modelPage{}
	}
	if len(result.entries) > query.limit {
		result = modelPage{result.entries[:query.limit], true, positions[query.limit-1]}
	}
	// A response lists its common prefixes after its other entries.
	slices.SortStableFunc(result.entries, func(a, b string) int {
		return strings.Count(a, "<") - strings.Count(b, "<")
	})
	return result
}

func (m *model) computeUsage() *pb.GetBucketUsageResponse {
	usage := &pb.GetBucketUsageResponse{UploadCount: int64(len(m.uploads)), GarbageRecordCount: int64(len(m.garbage))}
	for _, counted := range m.listVersions() {
		switch {
		case counted.isDeleteMarker:
			usage.DeleteMarkerCount++
		case m.isLatest(counted):
			usage.ObjectCount++
			usage.ObjectBytes += counted.sumSizes()
		default:
			usage.NoncurrentVersionCount++
			usage.NoncurrentVersionBytes += counted.sumSizes()
		}
	}
	for _, upload := range m.uploads {
		usage.PartCount += int64(len(upload.extents))
		usage.PartBytes += upload.sumSizes()
	}
	for _, size := range m.garbage {
		usage.GarbageBytes += size
	}
	return usage
}
