package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

// slowSubmitTarget limits a sender to callsPerSecond, as its CPU would.
type slowSubmitTarget struct {
	Target
	callsPerSecond int
}

func (s slowSubmitTarget) Submit(request *cellindexv1.Request, deadline time.Time, done Callback) {
	time.Sleep(time.Second / time.Duration(s.callsPerSecond))
	if time.Now().After(deadline) {
		done(nil, cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, "deadline has passed"))
		return
	}
	s.Target.Submit(request, deadline, done)
}

func TestOverloadedSenderDeliversItsCapacityAndFailsTheExcess(t *testing.T) {
	const capacity = 100
	target, config := preloadTarget(t, workload.StandardName)
	config.Rate, config.Duration = 10*capacity, 20*time.Second
	summary := runSimulated(t, slowSubmitTarget{target, capacity}, config).Summarize(5)

	require.True(t, summary.IsVoid)
	require.Zero(t, summary.WrongAnswerCount)
	require.Equal(t, summary.ErrorCount, summary.SendLag.ErrorCount)
	for _, window := range summary.Windows {
		require.InEpsilon(t, 5*config.Rate, window.Other.CallCount, 0.05)
		require.InEpsilon(t, 5*capacity, window.Other.CallCount-window.Other.ErrorCount, 0.15)
	}
	for _, operation := range summary.Operations {
		errorFraction := float64(operation.Region.ErrorCount) / float64(operation.Region.CallCount)
		require.InDelta(t, 0.9, errorFraction, 0.03, operation.Operation)
	}
}

func TestOneUnsentCallMakesARunVoid(t *testing.T) {
	target, config := preloadTarget(t, workload.StandardName)
	result := runSimulated(t, target, config)
	require.False(t, result.Summarize(0).IsVoid)
	result.SendLag.FailureCount++
	require.True(t, result.Summarize(0).IsVoid)
}
