package index

import (
	"cmp"
	"errors"
	"sort"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// A partition with up to maxScannedVersionCount versions is scanned for its exact median.
	maxScannedVersionCount = 1 << 17
	// An estimated median is within 1/medianPrecision of the partition's size.
	medianPrecision = 64
)

// A SizeEstimator returns about the stored bytes of a range, without reading it.
type SizeEstimator func(kv.Range) (uint64, error)

func (estimateSize SizeEstimator) estimateVersions(part routing.Span) (uint64, error) {
	currentSize, currentErr := estimateSize(encodeSpanRange(currentKeyspace, part))
	historySize, historyErr := estimateSize(encodeSpanRange(historyKeyspace, part))
	return currentSize + historySize, errors.Join(currentErr, historyErr)
}

// FindSplitKey returns a short boundary that divides the versions of partition about evenly.
// It rejects a partition with fewer than two keys.
func FindSplitKey(view kv.Reader, estimateSize SizeEstimator, partition routing.Span) (_ string, err error) {
	var bucket bucketReader
	if err := bucket.load(view, partition); err != nil {
		return "", err
	}
	versions, err := bucket.newVersionCursor(&listing{partition: partition}, "")
	if err != nil {
		return "", err
	}
	defer func() { err = cmp.Or(versions.close(), err) }()
	if bucket.usage.countVersions() > maxScannedVersionCount {
		if boundary, err := estimateMedian(versions, estimateSize, partition); boundary != "" || err != nil {
			return boundary, err
		}
	}
	if boundary := scanToMedian(versions, partition, bucket.usage.countVersions()); boundary != "" {
		return boundary, nil
	}
	return "", cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
		"partition %v has fewer than two keys, so a split needs an explicit boundary", partition)
}

// scanToMedian returns the first boundary with half of the versions below it, or else the last, or "".
func scanToMedian(versions *versionCursor, partition routing.Span, versionCount int64) (boundary string) {
	var previous []byte
	position := int64(0)
	for valid := versions.seek(partition.StartKey); valid; valid = versions.next() {
		if key := versions.key(); position == 0 || string(key) != string(previous) {
			if position > 0 {
				boundary = routing.ShortenBoundary(string(previous), string(key))
			}
			if position > 0 && position >= versionCount/2 {
				break
			}
			previous = append(previous[:0], key...)
		}
		position++
	}
	return boundary
}

// estimateMedian finds the median one byte at a time. It returns "" unless that has keys on both sides.
func estimateMedian(versions *versionCursor, estimateSize SizeEstimator, partition routing.Span) (string, error) {
	totalSize, err := estimateSize.estimateVersions(partition)
	estimateBelow := func(key string) uint64 {
		if !isInKeyRange(key, partition.StartKey+"\x00", partition.EndKey) {
			return totalSize * uint64(selectFlag(key > partition.StartKey, 1))
		}
		below := partition
		below.EndKey = key
		size, estimateErr := estimateSize.estimateVersions(below)
		err = cmp.Or(err, estimateErr)
		return size
	}
	median := ""
	for err == nil && len(median) < maxKeySize &&
		estimateBelow(median+afterUTF8) > estimateBelow(median)+totalSize/medianPrecision {
		next := sort.Search(int(afterUTF8[0])-1, func(last int) bool {
			return estimateBelow(median+string([]byte{byte(last + 1)})) > totalSize/2
		})
		median += string([]byte{byte(next)})
	}
	if err != nil || !versions.seek(partition.StartKey) || string(versions.key()) > median ||
		!versions.seek(median+"\x00") {
		return "", err
	}
	return routing.ShortenBoundary(median, string(versions.key())), nil
}
