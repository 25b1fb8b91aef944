package workload

import (
	"errors"
	"fmt"
	"time"
)

// keyPattern is the way in which a call selects its key.
type keyPattern int

const (
	popularKeys keyPattern = iota
	ascendingKeys
	hotKey
)

// hotKeyIndex is the object with the first popularity rank.
const hotKeyIndex = 0

func (s Spec) validateHotBucket() error {
	if s.HotBucketFraction == 0 && (s.HotBucketPeriod != 0 || s.AscendingPutFraction != 0 || s.HotKeyFraction != 0) {
		return errors.New("hot_bucket_fraction is 0, " +
			"expected a positive value with hot_bucket_period, ascending_put_fraction or hot_key_fraction")
	}
	if s.HotKeyFraction > 0 && s.Mix.Get+s.Mix.Put == 0 {
		return errors.New("mix has neither get nor put, expected one of them with hot_key_fraction")
	}
	return errors.Join(
		checkRange("hot_bucket_period", s.HotBucketPeriod, 0, time.Hour),
		checkRange("ascending_put_fraction", s.AscendingPutFraction, 0, 1),
		checkRange("hot_key_fraction", s.HotKeyFraction, 0, 1),
		checkRange("sum of ascending_put_fraction and hot_key_fraction", s.AscendingPutFraction+s.HotKeyFraction, 0, 1),
	)
}

// drawBucket selects the bucket of a call at offset from the start of measurement. The warm-up,
// whose offsets are negative, has the same hot bucket as the first period.
func (g *Generator) drawBucket(offset time.Duration) (bucketIndex int, _ keyPattern) {
	spec, bucketCount := &g.dataset.Spec, len(g.dataset.Buckets)
	hasHotBucket, hotIndex := spec.HotBucketFraction > 0, 0
	if spec.HotBucketPeriod > 0 {
		hotIndex = int(max(offset, 0)/spec.HotBucketPeriod) % bucketCount
	}
	if hasHotBucket && (bucketCount == 1 || g.random.Float64() < spec.HotBucketFraction) {
		return hotIndex, g.drawHotPattern()
	}
	for {
		index := int(sampleZipf(g.random, uint64(bucketCount), spec.BucketPopularitySkew))
		if index != hotIndex || !hasHotBucket {
			return index, popularKeys
		}
	}
}

func (g *Generator) drawHotPattern() keyPattern {
	switch spec, draw := &g.dataset.Spec, g.random.Float64(); {
	case draw < spec.AscendingPutFraction:
		return ascendingKeys
	case draw < spec.AscendingPutFraction+spec.HotKeyFraction:
		return hotKey
	default:
		return popularKeys
	}
}

// newAscendingPut orders its key by the wall clock, so that the keys of all generators and runs
// form one ascending sequence. "~" sorts after every other printable ASCII character.
func (g *Generator) newAscendingPut(bucketIndex int) Call {
	g.lastWrite++
	id := objectID{bucketIndex: bucketIndex, index: createdIndexBit | uint64(g.lastWrite)}
	key := fmt.Sprintf("~ascending/%020d-%016x.json", time.Now().UnixNano(), g.lastWrite)
	return newWriteCall(Put, id, g.dataset.newPutRequest(id, key, g.lastWrite), func() {})
}
