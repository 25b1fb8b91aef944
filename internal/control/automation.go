package control

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	minRepairDelay = time.Second
	// maxRepairDelay keeps a wrong unit from disabling repair unnoticed.
	maxRepairDelay = 24 * time.Hour
)

// UpdateAutomation implements cellindexv1.AdminServiceServer.
func (c *Controller) UpdateAutomation(
	ctx context.Context, request *cellindexv1.Automation,
) (*cellindexv1.Automation, error) {
	if delay := request.RepairDelay; delay != nil {
		if actual := delay.AsDuration(); actual < minRepairDelay || actual > maxRepairDelay {
			return nil, grpcstatus.Errorf(codes.InvalidArgument,
				"repair delay is %s, expected %s to %s", actual, minRepairDelay, maxRepairDelay)
		}
	}
	if request.RemovesCallRateLimit && request.MaxCellCallsPerSecond > 0 {
		return nil, grpcstatus.Errorf(codes.InvalidArgument,
			"max_cell_calls_per_second is %d, expected 0 with removes_call_rate_limit", request.MaxCellCallsPerSecond)
	}
	return runCommand(ctx, c, func(ctx context.Context, l *leader) (*cellindexv1.Automation, error) {
		err := l.updateState(ctx, func(state *peerpb.ControlState, _ *routing.Change) {
			if request.AcceptExposure {
				state.ExpectedExposure = 0
			}
			state.HasCallRateLimit = state.HasCallRateLimit || request.MaxCellCallsPerSecond > 0
			current := state.Automation
			current.Paused = cmp.Or(request.Paused, current.Paused)
			current.SplitsBuckets = cmp.Or(request.SplitsBuckets, current.SplitsBuckets)
			current.RepairDelay = cmp.Or(request.RepairDelay, current.RepairDelay)
			current.MaxCellCallsPerSecond = cmp.Or(request.MaxCellCallsPerSecond, current.MaxCellCallsPerSecond)
			if request.RemovesCallRateLimit {
				current.MaxCellCallsPerSecond = 0
			}
			current.MaxCellRecordCount = cmp.Or(request.MaxCellRecordCount, current.MaxCellRecordCount)
		})
		return describeAutomation(l.state), err
	})
}

// getCallRateLimit returns 0 unless an operator has limited the calls per second of cells.
func getCallRateLimit(state *peerpb.ControlState) uint64 {
	if limit := state.Automation.MaxCellCallsPerSecond; state.HasCallRateLimit || limit != unsetCallRateLimit {
		return limit
	}
	return 0
}

func describeAutomation(state *peerpb.ControlState) *cellindexv1.Automation {
	automation := state.Automation.CloneVT()
	automation.MaxCellCallsPerSecond = getCallRateLimit(state)
	return automation
}
