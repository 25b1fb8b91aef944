package recovery

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

func TestPlanRefusesASourceOfThePreviousReleaseWithDiscardedEntries(t *testing.T) {
	s := newTestInventory()
	s.addCopy(3, 2, 90, nil)
	s.termStarts = []*peerpb.TermStart{{Incarnation: 1, Term: 3, FirstIndex: 91}}
	_, err := s.planRecovery("")
	require.NoError(t, err)

	s.termStarts[0].FirstIndex = 90
	_, err = s.planRecovery("")
	require.ErrorContains(t, err, "restart node-3 with this build")
}

// termStartHost has no replica, and knows the start of one term.
type termStartHost struct {
	scriptedHost
	termStart *peerpb.TermStart
}

func (h *termStartHost) InspectReplicas(context.Context, *peerpb.HostTarget) (*peerpb.InspectReplicasResponse, error) {
	return &peerpb.InspectReplicasResponse{TermStarts: []*peerpb.TermStart{h.termStart}}, nil
}

func TestPlanRefusesAnArchiveOfThePreviousReleaseWithDiscardedEntries(t *testing.T) {
	planRecovery := func(firstIndex uint64) error {
		host := &termStartHost{termStart: &peerpb.TermStart{Incarnation: 1, Term: 3, FirstIndex: firstIndex}}
		host.archives = newInspection(t, 1, 90, 3)
		host.archives[0].Archive = "cell-001.2"
		request := &cellindexv1.RecoverCellRequest{Archive: NewestArchive, DryRun: true}
		_, err := startRegion(t, host).RecoverCell(t.Context(), 1, request)
		return err
	}
	require.NoError(t, planRecovery(91))
	require.ErrorContains(t, planRecovery(90), "restart node-1 with this build")
}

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
