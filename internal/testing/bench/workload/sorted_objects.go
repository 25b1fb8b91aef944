package workload

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"iter"
	"slices"
	"sort"
	"strings"

	"github.com/cespare/xxhash/v2"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// maxSortedGroupCount is the number of groups after which the digits of {group} repeat.
	maxSortedGroupCount = 1_000_000
	// firstPreloadedVersionID has the size of the IDs that a cell assigns, and precedes them.
	firstPreloadedVersionID = 1 << 50
	// Preloaded objects were modified at any time of 2023.
	firstPreloadedTimeMs = 1_672_531_200_000
	preloadedPeriodMs    = 365 * 24 * 3600 * 1000
)

// IdentifyContent returns a digest of what determines the preloaded objects of a bucket.
func (d *Dataset) IdentifyContent(bucketIndex int) string {
	spec := &d.Spec
	description := fmt.Sprintln(d.Buckets[bucketIndex].ObjectCount, spec.KeyTemplate, spec.ObjectsPerDirectory,
		spec.DirectoriesPerGroup, spec.ContentType, spec.LocationBytes, spec.UserMetadataBytes)
	return fmt.Sprintf("%x", xxhash.Sum64String(description))
}

// ListBoundaries returns the keys that divide the first bucket into Spec.PartitionCount
// partitions of about equal size, or into fewer if it has fewer groups.
func (d *Dataset) ListBoundaries() (boundaries []string) {
	objectCount := d.Buckets[0].ObjectCount
	runLength := d.getUnsortedRunLength(objectCount)
	runCount := (objectCount + runLength - 1) / runLength
	partitionCount := min(uint64(d.Spec.PartitionCount), runCount)
	for i := uint64(1); i < partitionCount; i++ {
		first := i * runCount / partitionCount * runLength
		boundaries = append(boundaries, routing.ShortenBoundary(d.formatKey(0, first-1), d.formatKey(0, first)))
	}
	return boundaries
}

func (d *Dataset) formatKey(bucketIndex int, objectIndex uint64) string {
	return string(d.appendKey(nil, newPreloadedID(bucketIndex, objectIndex)))
}

// IterateVersions yields the preloaded objects of a bucket in the order of their keys. keys is nil for all.
func (d *Dataset) IterateVersions(
	bucketIndex int, keys *cellindexv1.KeyRange,
) iter.Seq2[*cellindexv1.ObjectVersion, error] {
	type object struct {
		key   string
		index uint64
	}
	return func(yield func(*cellindexv1.ObjectVersion, error) bool) {
		objectCount := d.Buckets[bucketIndex].ObjectCount
		runLength := d.getUnsortedRunLength(objectCount)
		run, buffer := make([]object, 0, min(runLength, objectCount)), []byte(nil)
		// The keys of every earlier run precede a key that is below the range.
		startRunIndex := sort.Search(int((objectCount-1)/runLength), func(runIndex int) bool {
			return d.formatKey(bucketIndex, uint64(runIndex+1)*runLength) >= keys.GetStart()
		})
		for first := uint64(startRunIndex) * runLength; first < objectCount; first += runLength {
			run = run[:0]
			for index := first; index < min(first+runLength, objectCount); index++ {
				buffer = d.appendKey(buffer[:0], newPreloadedID(bucketIndex, index))
				run = append(run, object{string(buffer), index})
			}
			slices.SortFunc(run, func(a, b object) int { return strings.Compare(a.key, b.key) })
			for _, next := range run {
				if next.key < keys.GetStart() {
					continue
				}
				if !keys.Contains(next.key) ||
					!yield(d.newPreloadedVersion(newPreloadedID(bucketIndex, next.index), next.key), nil) {
					return
				}
			}
		}
	}
}

// getUnsortedRunLength returns a number of consecutive objects whose keys precede those of the next ones.
func (d *Dataset) getUnsortedRunLength(objectCount uint64) uint64 {
	groupSize := uint64(d.Spec.ObjectsPerDirectory * d.Spec.DirectoriesPerGroup)
	_, fields, _ := strings.Cut(d.Spec.KeyTemplate, "{")
	startsWithGroup := strings.HasPrefix(fields, "group}") && objectCount <= groupSize*maxSortedGroupCount
	if startsWithGroup || strings.HasPrefix(fields, "index}") {
		return groupSize
	}
	return objectCount
}

func (d *Dataset) newPreloadedVersion(id objectID, key string) *cellindexv1.ObjectVersion {
	put := d.newPutRequest(id, key, preloadWriteID).GetPutObject()
	version := &cellindexv1.ObjectVersion{
		Key:          key,
		Size:         put.Size,
		Etag:         put.Etag,
		Location:     put.Location,
		ContentType:  put.ContentType,
		UserMetadata: put.UserMetadata,
		// Equal times would compress better than real ones.
		LastModifiedMs: firstPreloadedTimeMs + int64(xxhash.Sum64String(key)%preloadedPeriodMs),
	}
	if d.Buckets[id.bucketIndex].IsVersioned {
		version.VersionId = hex.EncodeToString(binary.BigEndian.AppendUint64(nil, firstPreloadedVersionID+id.index))
	}
	return version
}
