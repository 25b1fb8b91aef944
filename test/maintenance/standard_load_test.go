package maintenance

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

// maxLoadDuration outlasts every scenario.
const maxLoadDuration = 20 * time.Minute

func (s *scenario) preloadDataset() {
	spec, err := workload.LoadSpec("standard")
	require.NoError(s.t, err)
	s.dataset, err = workload.NewDataset(spec, objectCount)
	require.NoError(s.t, err)
	s.target = bench.RegionTarget{Client: s.NewClient()}
	require.NoError(s.t, bench.Preload(s.t.Context(), s.target, s.dataset, bench.Share{}, func(uint64, uint64) {}))
}

// startStandardLoad runs the standard workload until stopStandardLoad is called,
// which requires that every answer was right.
func (s *scenario) startStandardLoad() {
	ctx, cancel := context.WithCancel(s.t.Context())
	config := bench.RunConfig{
		Dataset: s.dataset, Seed: rand.Uint64(), Rate: callsPerSecond, Duration: maxLoadDuration, Timeout: callTimeout,
	}
	results := make(chan *bench.Result)
	go func() {
		result, err := bench.Run(ctx, s.target, config)
		assert.ErrorIs(s.t, err, context.Canceled)
		results <- result
	}()
	s.stopStandardLoad = sync.OnceValue(func() bench.Summary {
		cancel()
		summary := (<-results).Summarize(0)
		s.t.Logf("standard load: %+v, send lag p99 %v ms", summary.Total.Region, summary.SendLag.P99)
		assert.Zero(s.t, summary.WrongAnswerCount, summary.ErrorSamples)
		return summary
	})
}
