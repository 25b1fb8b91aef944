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

	require.Zero(t, countAdmitted(&callpb.Call{BucketFollowerReadCount: 40}, 0))
	require.Equal(t, 60, countAdmitted(plain, time.Second), "a refused call reports follower reads too")
}
