package workload

import (
	"errors"
	"fmt"
	"math"
)

// Bucket is one bucket of a Dataset.
type Bucket struct {
	Account, Name string
	AccountIndex  int
	// ObjectCount is the number of preloaded objects, at least 1.
	ObjectCount uint64
	IsVersioned bool
}

// Dataset describes the preloaded buckets and objects. It is immutable.
//
// A run overwrites preloaded objects and never deletes them, so each one must
// be present in every answer, and one preload serves any number of runs.
type Dataset struct {
	Spec         Spec
	AccountCount int
	// Buckets is ordered from the largest and most popular to the smallest.
	Buckets []Bucket

	template *keyTemplate
}

// NewDataset distributes exactly objectCount objects over buckets and accounts.
func NewDataset(spec Spec, objectCount int) (*Dataset, error) {
	template, err := parseKeyTemplate(spec.KeyTemplate)
	if err := errors.Join(err, spec.validate(), checkRange("object count", objectCount, 1, 1e11)); err != nil {
		return nil, fmt.Errorf("invalid workload: %w", err)
	}
	bucketCount := max(1, int(math.Round(float64(objectCount)/spec.ObjectsPerBucket)))
	accounts := make([]string, max(1, bucketCount/spec.BucketsPerAccount))
	for i := range accounts {
		accounts[i] = fmt.Sprintf("%s-%d", spec.Name, i)
	}
	dataset := &Dataset{Spec: spec, AccountCount: len(accounts), template: template}
	dataset.Buckets = make([]Bucket, bucketCount)
	for i, size := range distributeObjects(objectCount, bucketCount, spec.BucketSizeSkew) {
		dataset.Buckets[i] = Bucket{
			Account:      accounts[i%len(accounts)],
			Name:         fmt.Sprintf("bucket-%d", i),
			AccountIndex: i % len(accounts),
			ObjectCount:  size,
			IsVersioned:  int(float64(i+1)*spec.VersionedBucketFraction) > int(float64(i)*spec.VersionedBucketFraction),
		}
	}
	return dataset, nil
}

// distributeObjects gives each bucket one object and a Zipf share of the rest.
func distributeObjects(objectCount, bucketCount int, skew float64) []uint64 {
	var totalWeight float64
	for i := range bucketCount {
		totalWeight += math.Pow(float64(i+1), -skew)
	}
	sizes := make([]uint64, bucketCount)
	var weight float64
	var assignedCount uint64
	for i := range sizes {
		weight += math.Pow(float64(i+1), -skew)
		share := uint64(math.Round(weight/totalWeight*float64(objectCount-bucketCount))) - assignedCount
		sizes[i] = 1 + share
		assignedCount += share
	}
	return sizes
}

// The object indexes above those of preloaded objects.
const (
	createdIndexBit = 1 << 62
	absentIndexBit  = 1 << 63
)

// objectID identifies a key of a Dataset.
type objectID struct {
	bucketIndex int
	// index is unique within the bucket.
	index uint64
	// neighborIndex is the preloaded object in whose directory the key lies.
	neighborIndex uint64
}

func newPreloadedID(bucketIndex int, index uint64) objectID {
	return objectID{bucketIndex: bucketIndex, index: index, neighborIndex: index}
}

func (id objectID) hash() uint64 { return mixBits(mixBits(uint64(id.bucketIndex)+1) + id.index) }

func (d *Dataset) appendKeyPrefix(key []byte, id objectID, tokenCount int) []byte {
	directory, groupSize := id.neighborIndex/uint64(d.Spec.ObjectsPerDirectory), uint64(d.Spec.DirectoriesPerGroup)
	fields := keyFields{directory / groupSize, directory % groupSize, id.index, hashStream(id.hash())}
	return d.template.appendPrefix(key, fields, tokenCount)
}

func (d *Dataset) appendKey(key []byte, id objectID) []byte {
	return d.appendKeyPrefix(key, id, len(d.template.tokens))
}
