//go:build long

package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const baselineDuration = 10 * time.Second

// BenchmarkRepairAndDrain loses a rack, lets it return, and then drains 30% of the nodes.
func BenchmarkRepairAndDrain(b *testing.B) {
	s := startScenario(b)
	s.stopStandardLoad()
	measure := func(name string, run func()) {
		s.startStandardLoad()
		startTime := time.Now()
		run()
		b.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
		summary := s.stopStandardLoad()
		require.Zero(b, summary.ErrorCount)
		b.ReportMetric(float64(summary.Total.Region.P99), name+"-p99-ms")
	}
	measure("baseline", func() { time.Sleep(baselineDuration) })

	s.RequireCLI("automation", "repair-delay", "1s")
	rack := s.listRack("rack-4")
	measure("repair", func() {
		s.killNodes(rack...)
		s.waitUntilEvacuated(rack)
	})
	s.start(rack...)
	measure("refill", s.waitUntilBalanced)

	nodes := s.chooseThirtyPercent()
	measure("drain", func() { s.RequireCLI(append([]string{"node", "drain"}, nodes...)...) })
	s.requireNoFailedCall()
	b.ReportMetric(0, "ns/op")
}
