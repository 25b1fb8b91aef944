package callserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClientClock_LeaseCoversAReadOnlyByBothClocks(t *testing.T) {
	const short, long = 100 * time.Millisecond, 5 * time.Second
	for _, test := range []struct {
		name                         string
		nodeDuration, clientDuration time.Duration
		expected                     bool
	}{
		{"both clocks are within the lease", short, short, true},
		{"the node's clock stood still during a freeze", short, long, false},
		{"the client's clock stood still", long, short, false},
	} {
		var clock clientClock
		startTime := time.Now()
		require.Zero(t, clock.recordCall(time.Hour, startTime), "the first call has no earlier reading")
		leaseStartTime := startTime.Add(time.Millisecond)

		// The second read must not be covered through the reading of the first.
		for _, delay := range []time.Duration{0, short} {
			earliest := clock.recordCall(time.Hour+test.clientDuration+delay, startTime.Add(test.nodeDuration+delay))
			require.Equal(t, test.expected, !earliest.IsZero() && leaseStartTime.After(earliest), test.name)
		}
	}
}

func TestClientClock_CallWithoutSendTimeUsesNoLease(t *testing.T) {
	var clock clientClock
	clock.recordCall(time.Hour, time.Now())
	require.Zero(t, clock.recordCall(0, time.Now()))
}
