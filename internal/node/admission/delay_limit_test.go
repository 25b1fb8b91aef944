package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayLimit_AdmitCall(t *testing.T) {
	const timeout = 5 * time.Second
	for _, test := range []struct {
		name string
		// Calls were refused for earlierDuration, and then none for idleDuration.
		earlierDuration, idleDuration time.Duration
		queued                        backlog
		timeout                       time.Duration
		expected                      bool
	}{
		{"new backlog", 0, 0, backlog{2 * time.Second, 1}, timeout, true},
		{"retry that fits into its timeout", 0, 0, backlog{2 * time.Second, 1}, 3 * time.Second, true},
		{"over three quarters of the timeout", 0, 0, backlog{2 * time.Second, 1}, 2500 * time.Millisecond, false},
		{"over the initial limit", 0, 0, backlog{4 * time.Second, 1}, time.Hour, false},
		{"draining backlog", 0, 0, backlog{4 * time.Second, 0.5}, timeout, true},
		{"flood", 0, 0, backlog{time.Second, 4}, timeout, false},
		{"short stall", 0, 0, backlog{2 * maxQueueDelay, 1000}, timeout, true},
		{"older overload", catchUpDuration / 2, 0, backlog{2 * time.Second, 1}, timeout, false},
		{"long wait in a lasting overload", 2 * catchUpDuration, 0, backlog{2 * maxQueueDelay, 1}, timeout, false},
		{"short wait in a lasting overload", 2 * catchUpDuration, 0, backlog{maxQueueDelay, 3}, timeout, true},
		{"after an overload", catchUpDuration, overloadLifetime, backlog{2 * time.Second, 1}, timeout, true},
	} {
		var limit delayLimit
		now := time.Now()
		for range test.earlierDuration / time.Second {
			require.False(t, limit.admitCall(backlog{timeout, 1}, now, now.Add(timeout)))
			now = now.Add(time.Second)
		}
		now = now.Add(test.idleDuration)
		require.Equal(t, test.expected, limit.admitCall(test.queued, now, now.Add(test.timeout)), test.name)
	}
}

func TestDelayLimit_KeepsAdmittingABacklogThatDoesNotGrow(t *testing.T) {
	var limit delayLimit
	for now, end := time.Now(), time.Now().Add(4*catchUpDuration); now.Before(end); now = now.Add(time.Second) {
		require.True(t, limit.admitCall(backlog{2 * time.Second, 1}, now, now.Add(5*time.Second)))
	}
}

func TestDelayLimit_RecordOverload(t *testing.T) {
	for _, test := range []struct {
		name                string
		elapsed, oldestWait time.Duration
		expected            bool
	}{
		{"short wait", 0, maxQueueDelay, true},
		{"long wait", 0, maxQueueDelay + 1, false},
		{"long wait at the end of the overload", overloadLifetime, maxQueueDelay + 1, false},
		{"new backlog", overloadLifetime + 1, initialQueueDelay - 1, true},
	} {
		var limit delayLimit
		overloadTime := time.Now()
		limit.recordOverload(overloadTime)
		now := overloadTime.Add(test.elapsed)
		require.Equal(t,
			test.expected,
			limit.admitCall(backlog{test.oldestWait, 1}, now, now.Add(time.Hour)),
			test.name,
		)
	}
}

func TestDelayLimits_ShortTimeoutsLowerOnlyTheLimitOfTheirAccount(t *testing.T) {
	var limits delayLimits
	now, queued := time.Now(), backlog{time.Second, 1}
	for range catchUpDuration / time.Second {
		require.False(t, limits.admitCall("acme", queued, now, now.Add(time.Second)))
		now = now.Add(time.Second)
	}
	require.True(t, limits.admitCall("globex", queued, now, now.Add(5*time.Second)))
	require.False(t, limits.admitCall("acme", queued, now, now.Add(5*time.Second)))
}
