package harness

import (
	"math"
	"slices"

	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

// Series has one element per round. The p99 of an operation that the workload lacks is 0.
type Series struct {
	Rates           []float64 `json:"calls_per_second"`
	CPUMicroseconds []float64 `json:"cpu_microseconds_per_call"`
	GetP99          []float64 `json:"get_p99_ms"`
	PutP99          []float64 `json:"put_p99_ms"`
	ListP99         []float64 `json:"list_p99_ms"`
	SendLagP99      []float64 `json:"send_lag_p99_ms"`
}

func (s *Series) addRound(summary bench.Summary) {
	s.Rates = append(s.Rates, math.Round(summary.AchievedRate))
	s.CPUMicroseconds = append(s.CPUMicroseconds, roundToHundredths(summary.CPUMicrosecondsPerCall))
	s.GetP99 = append(s.GetP99, roundToHundredths(float64(summary.FindPercentiles(workload.Get).P99)))
	s.PutP99 = append(s.PutP99, roundToHundredths(float64(summary.FindPercentiles(workload.Put).P99)))
	s.ListP99 = append(s.ListP99, roundToHundredths(float64(summary.FindPercentiles(workload.List).P99)))
	s.SendLagP99 = append(s.SendLagP99, roundToHundredths(float64(summary.SendLag.P99)))
}

// ComputeRatios returns ratios of medians, which are above 1 if s is better than other.
func (s Series) ComputeRatios(other Series) (throughput, cpuPerOperation float64) {
	return DivideMedians(s.Rates, other.Rates), DivideMedians(other.CPUMicroseconds, s.CPUMicroseconds)
}

// DivideMedians returns 0 if either argument is empty or has the median 0.
func DivideMedians(numerators, denominators []float64) float64 {
	if len(numerators) == 0 || len(denominators) == 0 || computeMedian(denominators) == 0 {
		return 0
	}
	return roundToHundredths(computeMedian(numerators) / computeMedian(denominators))
}

func computeMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

func roundToHundredths(value float64) float64 { return math.Round(value*100) / 100 }
