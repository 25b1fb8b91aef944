//go:build long

package simulation

import (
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
