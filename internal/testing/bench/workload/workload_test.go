package workload

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestStandardDatasetShape(t *testing.T) {
	spec, err := LoadSpec(StandardName)
	require.NoError(t, err)
	dataset, err := NewDataset(spec, 200_000_000)
	require.NoError(t, err)
	require.Len(t, dataset.Buckets, 300_000)
	require.Equal(t, 10_000, dataset.AccountCount)

	var objectCount, versionedCount uint64
	for _, bucket := range dataset.Buckets {
		objectCount += bucket.ObjectCount
		if bucket.IsVersioned {
			versionedCount++
		}
	}
	require.EqualValues(t, 200_000_000, objectCount)
	require.EqualValues(t, 60_000, versionedCount)

	keys := map[string]bool{}
	for index := range uint64(1000) {
		request := dataset.NewPreloadRequest(0, index).GetPutObject()
		require.InDelta(t, 70, len(request.Key), 10)
		require.Len(t, request.Location, 32)
		keys[request.Key] = true
	}
	require.Len(t, keys, 1000)
}

func TestSampleZipfFollowsItsDistribution(t *testing.T) {
	const rankCount, sampleCount = 10, 50_000
	random := rand.New(rand.NewPCG(1, 2))
	for _, skew := range []float64{0, 0.9, 0.99, 1, 2} {
		var expected, actual [rankCount]float64
		var totalWeight float64
		for rank := range expected {
			totalWeight += math.Pow(float64(rank+1), -skew)
		}
		for rank := range expected {
			expected[rank] = math.Pow(float64(rank+1), -skew) / totalWeight
		}
		for range sampleCount {
			actual[sampleZipf(random, rankCount, skew)] += 1.0 / sampleCount
		}
		require.InDeltaSlice(t, expected[:], actual[:], 0.01, "skew %v", skew)
	}
}

func TestInvalidWorkloadFileNamesItsCause(t *testing.T) {
	for content, expected := range map[string]string{
		"mixx: {get: 1}":             "field mixx not found",
		"absent_get_fraction: 10":    "absent_get_fraction is 10, expected 0 to 1",
		"key_template: a/{hex:4}":    "expected it to contain {index}",
		"key_template: a/{date}":     "key_template has {date}",
		"key_template: a/{index":     "key_template has {index,",
		"hot_key_fraction: 0.5":      "hot_bucket_fraction is 0, expected a positive value",
		"burst: {duration: 1h}":      "burst.duration is 1h0m0s",
		"mix: {get: 2, delete: -1} ": "lowest weight of mix is -1",
	} {
		path := filepath.Join(t.TempDir(), "workload.yaml")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		spec, err := LoadSpec(path)
		if err == nil {
			_, err = NewDataset(spec, 1)
		}
		require.ErrorContains(t, err, expected)
	}
}

func TestQuarterWorkloadHasItsHotBucket(t *testing.T) {
	spec, err := LoadSpec("../../../../examples/workloads/quarter.yaml")
	require.NoError(t, err)
	dataset, err := NewDataset(spec, 50_000_000)
	require.NoError(t, err)
	generator, callCounts := NewGenerator(dataset, 1), make([]int, len(dataset.Buckets))
	for range 75_000 {
		callCounts[generator.NextUnsent(0).BucketIndex]++
	}
	require.InEpsilon(t, 13_000, callCounts[0], 0.03)
	require.Less(t, slices.Max(callCounts[1:]), 2000)
}

func TestPartitionsTogetherHaveEachVersionOnce(t *testing.T) {
	for _, template := range []string{"a/{group}/{directory}/{hex:16}", "a/{index}"} {
		spec, err := LoadSpec(StandardName)
		require.NoError(t, err)
		spec.KeyTemplate, spec.ObjectsPerBucket, spec.PartitionCount = template, 1e12, 7
		spec.ObjectsPerDirectory, spec.DirectoriesPerGroup = 5, 2
		dataset, err := NewDataset(spec, 1403)
		require.NoError(t, err)
		listKeys := func(keyRange *cellindexv1.KeyRange) (keys []string) {
			for version, err := range dataset.IterateVersions(0, keyRange) {
				require.NoError(t, err)
				keys = append(keys, version.Key)
			}
			return keys
		}

		allKeys, limits := listKeys(nil), slices.Concat([]string{""}, dataset.ListBoundaries(), []string{""})
		require.Len(t, allKeys, 1403)
		var joinedKeys []string
		for i, end := range limits[1:] {
			keys := listKeys(&cellindexv1.KeyRange{Start: limits[i], End: end})
			require.InDelta(t, 200, len(keys), 10)
			joinedKeys = append(joinedKeys, keys...)
		}
		require.Equal(t, allKeys, joinedKeys)
		require.Equal(t, allKeys[123:777], listKeys(&cellindexv1.KeyRange{Start: allKeys[123], End: allKeys[777]}))
	}
}
