//go:build long

package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestRandomFaultsDuringSplitsAndMerges(t *testing.T) {
	runSeeds(t, regionShapes, func(t *testing.T, region *Region) {
		load, i, stop := startRepartitionedLoad(t, region)
		time.Sleep(5 * time.Second)
		i.injectFaults(stepCount)
		stop()

		load.RequireProgress()
		t.Logf("checked %+v", load.RequireValidHistory().Total)
		region.ScrubCells()
		region.RequireEqualReplicas()
	})
}

func TestRandomFaultsDuringASplitIntoSeveralParts(t *testing.T) {
	runSeeds(t, []Config{{NodeCount: 5, CellCount: 4}}, func(t *testing.T, region *Region) {
		const keyCount = 12
		b := splitBucket{newInjector(region, []string{bulkName + "/" + bulkName})}
		b.updateAutomation(&cellindexv1.Automation{MaxCellCallsPerSecond: 60})
		getKey := func(index int) string { return fmt.Sprint("k-", index%keyCount) }
		for index := range keyCount {
			require.NoError(t, putKey(t.Context(), b.writer.client, getKey(index)))
		}
		stop := b.startCalls(func(index int) { _ = putKey(t.Context(), b.writer.client, getKey(index)) })
		// The split begins after about 5 s.
		time.Sleep(4*time.Second + time.Duration(b.Random.Int64N(int64(3*time.Second))))
		b.injectFaults(stepCount / 4)
		region.WaitUntil("the bucket is split", func(*cellindexv1.RegionStatus) bool {
			return len(b.listPartitions()) > 1
		})
		stop()
		b.waitForOperations()

		for index := range keyCount {
			_, err := b.writer.client.GetObject(t.Context(),
				&cellindexv1.GetObjectRequest{Account: bulkName, Bucket: bulkName, Key: getKey(index)})
			require.NoError(t, err)
		}
		region.ScrubCells()
		region.RequireEqualReplicas()
	})
}

// repartitionTenants prefers the boundaries between the keys that the tenants write.
func (r *backupRun) repartitionTenants() (stop func()) {
	buckets := map[string]keyChooser{}
	for _, name := range r.buckets {
		buckets[name] = func(random *rand.Rand) string {
			return formatKey(chooseRandomElement(random, []int{0, 1, 2, 3, importedKeyCount / 2}))
		}
	}
	return r.repartitionBuckets(buckets)
}

func TestBucketRestoresAreExactAcrossSplitsAndMerges(t *testing.T) {
	runBucketRestores(t, (*backupRun).repartitionTenants)
}

func TestRecoveriesThatForgetSplitsAndMergesKeepRestoresExact(t *testing.T) { runRecoveries(t, true) }

func TestCellRestoresAreExactAcrossSplitsAndMerges(t *testing.T) {
	runCellRestores(t, (*backupRun).repartitionTenants)
}

func TestRegionRestoreIsExactAcrossSplitsAndMerges(t *testing.T) {
	runRegionRestore(t, (*backupRun).repartitionTenants)
}

func TestEmptiedPartitionsAreMergedOnlyAfterHalfAnHour(t *testing.T) {
	t.Parallel()
	Run(t, Config{CellCount: 2}, func(t *testing.T, region *Region) {
		b := newSplitBucket(region)
		b.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "m")
		time.Sleep(29 * time.Minute)
		require.Len(t, b.listPartitions(), 2)
		time.Sleep(2 * time.Minute)
		require.Len(t, b.listPartitions(), 1)
	})
}
