package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

func TestFenceKeepsTheTimesOfRecoveriesBeforeProtocolV4(t *testing.T) {
	region := Region{WallClock: func() time.Time { return time.UnixMilli(9) }}
	state := ownership.NewState(7, routing.FullSpan).MarkDeliveryLoss(time.UnixMilli(8))
	s := newTestInventory()
	require.Empty(t, region.appendV3Recoveries(*s, state))

	s.isBackupV3 = true
	recoveries := region.appendV3Recoveries(*s, state)
	merged := ownership.NewState(2, routing.FullSpan).MergeRecoveryTimes(recoveries)
	expected := ownership.RecoveryTimes{V3RecoveryTimeMs: 9, DeliveryLossTimeMs: 8}
	require.Equal(t, expected, merged.Records[0].RecoveryTimes)
	require.Same(t, merged, merged.MergeRecoveryTimes(recoveries))

	s.isBackupV3, s.fence = false, &peerpb.Fence{V3Recoveries: recoveries}
	require.Equal(t, recoveries, region.appendV3Recoveries(*s, state))
}
