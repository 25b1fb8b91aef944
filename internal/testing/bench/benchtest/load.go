package benchtest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/generators"
)

type (
	// Dataset selects a data set and its workload.
	Dataset = generators.Dataset
	// Load holds the flags of "cellindex bench".
	Load = generators.Load
)

// Run is a Load in progress.
type Run struct {
	*generators.Run
	t testing.TB
}

// StartLoad starts the generators of load, without waiting for their warm-up.
func (r *Region) StartLoad(load Load) *Run {
	run := generators.Start(r.Region.Region, load, r.t.TempDir())
	r.t.Cleanup(run.Stop)
	return &Run{run, r.t}
}

// WaitForResult merges the results of the generators. It requires that no answer was
// wrong, and leaves failed calls to the caller.
func (r *Run) WaitForResult() *bench.Result {
	result, err := r.MergeResults()
	require.NoError(r.t, err)
	require.Zero(r.t, result.WrongAnswerCount, result.ErrorSamples)
	summary := result.Summarize(0)
	if err := summary.CheckSendLag(); err != nil {
		r.t.Logf("workload %q: %v", result.Workload, err)
	}
	return result
}
