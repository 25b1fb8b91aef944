package shipping

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

func TestBandwidthFollowsIdleCores(t *testing.T) {
	for name, test := range map[string]struct {
		machine              *peerpb.MachineReport
		expectedMiBPerSecond float64
	}{
		"unknown":            {nil, 256},
		"one saturated core": {&peerpb.MachineReport{CoreCount: 1, Utilization: 1}, 32},
		"one half-idle core": {&peerpb.MachineReport{CoreCount: 1, Utilization: 0.45}, 96},
		"four busy cores":    {&peerpb.MachineReport{CoreCount: 4, Utilization: 0.8}, 128},
		"four idle cores":    {&peerpb.MachineReport{CoreCount: 4}, 256},
	} {
		synctest.Test(t, func(t *testing.T) {
			limit := newBandwidth(DefaultBytesPerSecond, func() *peerpb.MachineReport { return test.machine })
			startTime := time.Now()
			for range (1 << 30) / chunkSize {
				require.NoError(t, limit.waitForBytes(t.Context(), chunkSize))
			}
			require.InEpsilon(t, test.expectedMiBPerSecond, 1024/time.Since(startTime).Seconds(), 0.01, name)
		})
	}
}
