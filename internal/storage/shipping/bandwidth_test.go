package shipping

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

func TestBandwidthFollowsIdleCoresAndQueueDelay(t *testing.T) {
	for name, test := range map[string]struct {
		machine              *peerpb.MachineReport
		queueDelay           time.Duration
		expectedMiBPerSecond float64
	}{
		"unknown":            {nil, 0, 256},
		"one saturated core": {&peerpb.MachineReport{CoreCount: 1, Utilization: 1}, 0, 32},
		"one half-idle core": {&peerpb.MachineReport{CoreCount: 1, Utilization: 0.45}, 0, 96},
		"four busy cores":    {&peerpb.MachineReport{CoreCount: 4, Utilization: 0.8}, 0, 128},
		"four idle cores":    {&peerpb.MachineReport{CoreCount: 4}, 0, 256},
		"calls queue":        {&peerpb.MachineReport{CoreCount: 1, Utilization: 1}, 200 * time.Millisecond, 8},
		"calls time out":     {&peerpb.MachineReport{CoreCount: 1, Utilization: 1}, 5 * time.Second, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			limit := newBandwidth(Config{
				GetMachine:    func() *peerpb.MachineReport { return test.machine },
				GetQueueDelay: func() time.Duration { return test.queueDelay },
			})
			startTime := time.Now()
			require.NoError(t, limit.waitForBytes(t.Context(), 1<<30))
			require.InEpsilon(t, test.expectedMiBPerSecond, 1024/time.Since(startTime).Seconds(), 0.01, name)
		})
	}
}
