package scheduling

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// readFor keeps queueLength reads waiting for a disk of readsPerSecond.
func (m *DiskMeter) readFor(duration time.Duration, readsPerSecond, queueLength int) {
	for range queueLength {
		m.BeginRead()
	}
	for range int(duration.Seconds() * float64(readsPerSecond)) {
		time.Sleep(time.Second / time.Duration(readsPerSecond))
		m.EndRead()
		m.BeginRead()
	}
	for range queueLength {
		m.EndRead()
	}
}

func TestDiskMeter_ReportsTheRateOfASaturatedDiskWhateverItsQueue(t *testing.T) {
	for queueLength, expected := range map[int]time.Duration{
		1: 0, 8: 640 * time.Millisecond, 200: 640 * time.Millisecond,
	} {
		synctest.Test(t, func(t *testing.T) {
			var meter DiskMeter
			meter.readFor(2*time.Second, 50, queueLength)
			require.InDelta(t, expected, meter.GetCurrentDelay(), float64(expected/10), "queue length %d", queueLength)
		})
	}
}

func TestDiskMeter_RemembersASlowDiskUntilItIsFasterOrItsLifetimeEnds(t *testing.T) {
	for name, forgetDelay := range map[string]func(*DiskMeter){
		"faster":   func(meter *DiskMeter) { meter.readFor(time.Second, 500, 1) },
		"lifetime": func(*DiskMeter) { time.Sleep(SlowDiskLifetime) },
	} {
		synctest.Test(t, func(t *testing.T) {
			var meter DiskMeter
			meter.readFor(2*time.Second, 50, 8)
			meter.readFor(10*time.Second, 20, 1)
			require.Zero(t, meter.GetCurrentDelay())
			require.Positive(t, meter.GetKnownDelay())
			forgetDelay(&meter)
			require.Zero(t, meter.GetKnownDelay(), name)
		})
	}
}

func TestDiskMeter_IgnoresAPauseOfTheProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter DiskMeter
		meter.BeginRead()
		time.Sleep(3 * time.Second)
		meter.EndRead()
		meter.readFor(time.Second, 100, 1)
		require.Zero(t, meter.GetKnownDelay())
	})
}
