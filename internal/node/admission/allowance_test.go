package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/rpc/callpb"
)

func TestAllowance_LendsOnlyWhatWasUnused(t *testing.T) {
	const callsPerSecond = 100
	var limit allowance
	now := time.Now()
	countAdmitted := func(call *callpb.Call, elapsed time.Duration) (count int) {
		for now = now.Add(elapsed); limit.chargeCall(call, callsPerSecond, now); {
			count++
		}
		return count
	}
	plain, delayed := &callpb.Call{}, &callpb.Call{ChargeUnusedAllowance: true}
	require.Equal(t, 100, countAdmitted(plain, 0))
	require.Equal(t, 1000, countAdmitted(delayed, 0))
	require.Equal(t, 300, countAdmitted(delayed, 3*time.Second))

	limit.chargeFollowerReads(40, 0, callsPerSecond, now)
	require.Equal(t, 60, countAdmitted(plain, time.Second), "follower reads beyond the limit are a debt")
}

func TestAllowance_ChargesFollowerReadsToTheTimeSinceTheFirst(t *testing.T) {
	const callsPerSecond = 5
	var limit allowance
	now := time.Now()
	// Another client calls once a second, while followers answer 3 reads a second.
	for range 4 {
		require.True(t, limit.chargeCall(&callpb.Call{}, callsPerSecond, now))
		now = now.Add(time.Second)
	}
	limit.chargeFollowerReads(12, 4*time.Second, callsPerSecond, now)
	require.InDelta(t, 5, limit.tokens, 0.01)

	limit.chargeFollowerReads(7, 4*time.Second, callsPerSecond, now)
	require.InDelta(t, 2, limit.tokens, 0.01, "only 16 tokens have overflowed in those 4 s")

	now = now.Add(time.Hour)
	limit.chargeFollowerReads(8, time.Second, callsPerSecond, now)
	require.InDelta(t, 2, limit.tokens, 0.01, "tokens that overflowed before the first read pay for none")
}

func TestAllowance_BoundsItsOverflowHistory(t *testing.T) {
	var limit allowance
	now := time.Now()
	for range 60_000 {
		now = now.Add(time.Millisecond)
		require.True(t, limit.chargeCall(&callpb.Call{}, 2000, now))
	}
	require.Less(t, len(limit.overflows), 200)
}
