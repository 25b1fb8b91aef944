// Package benchtest runs "cellindex bench" against a region of real processes, for the
// benchmarks under test/. Each of those runs its scenario once: use -benchtime 1x, and
// -count to repeat it. A package that uses benchtest calls devtest.Main from its TestMain.
package benchtest

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// Region is a region whose helper methods fail the benchmark on an error.
type Region struct {
	*devtest.Region
	t testing.TB
}

// Start runs a region with TLS and the default garbage grace period, unless config has one.
func Start(t testing.TB, config devcluster.Config) *Region {
	config.TLS, config.GarbageGracePeriod = true, cmp.Or(config.GarbageGracePeriod, time.Hour)
	if b, isBenchmark := t.(*testing.B); isBenchmark {
		b.ReportMetric(0, "ns/op") // Omits the duration of the whole scenario.
	}
	return &Region{devtest.Start(t, config), t}
}

// PinDataNodes restarts each data node on cores of its own, and leaves the rest to the generators.
func (r *Region) PinDataNodes(coresPerNode int) {
	nodes := r.ListDataNodes()
	cores, err := devcluster.AssignCores(len(nodes), coresPerNode)
	require.NoError(r.t, err)
	require.NoError(r.t, cores.RestartPinned(nodes))
	require.NoError(r.t, cores.PinGenerators())
	r.t.Cleanup(func() { require.NoError(r.t, cores.UnpinGenerators()) })
	r.WaitUntil(devcluster.IsFullyReplicated)
}

// RequireCLIWithoutTimeout is RequireCLI for a command that may take longer than devtest.Timeout.
func (r *Region) RequireCLIWithoutTimeout(arguments ...string) {
	const outputTailSize = 1000
	output, err := r.NewCommand(r.t.Context(), arguments...).CombinedOutput()
	require.NoError(r.t, err, "%s", output[max(0, len(output)-outputTailSize):])
}

// SingleBucket is the only bucket of a data set from NewSingleBucketDataset.
const SingleBucket = "single-0/bucket-0"

// NewSingleBucketDataset returns the standard mix on SingleBucket, for a package directly under test/.
func NewSingleBucketDataset(objectCount int) Dataset {
	return Dataset{WorkloadFile: "../../examples/workloads/single-bucket.yaml", ObjectCount: objectCount}
}

// Preload creates the buckets and objects of dataset.
func (r *Region) Preload(dataset Dataset) {
	r.RequireCLIWithoutTimeout(append([]string{"bench", "preload"}, dataset.FormatFlags()...)...)
}

// Audit requires that every object of dataset is present and correct.
func (r *Region) Audit(dataset Dataset) {
	r.RequireCLIWithoutTimeout(append([]string{"bench", "audit"}, dataset.FormatFlags()...)...)
}
