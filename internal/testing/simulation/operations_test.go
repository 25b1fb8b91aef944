package simulation

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
)

// repeatOnEveryNode keeps making an idempotent call, which only the control cell's leader accepts.
func (i *injector) repeatOnEveryNode(call func(context.Context, *grpc.ClientConn)) (stop func()) {
	ctx, stop := context.WithCancel(i.t.Context())
	for _, machine := range i.Machines {
		connection := i.Connect(machine)
		go func() {
			for concurrent.Sleep(ctx, pollInterval) {
				call(ctx, connection)
			}
		}()
	}
	return stop
}

func (i *injector) moveBucket(*Machine) (stop func()) {
	account, bucket, _ := strings.Cut(chooseRandomElement(i.Random, i.buckets), "/")
	return i.repeatOnEveryNode(func(ctx context.Context, connection *grpc.ClientConn) {
		_, _ = cellindexv1.NewMoveServiceClient(connection).MoveBucket(ctx, &cellindexv1.MoveBucketRequest{
			Account: account, Bucket: bucket,
		})
	})
}

func (i *injector) startOperation(request *cellindexv1.StartOperationRequest) (stopRequesting func()) {
	request.Id = fmt.Sprintf("%x", i.Random.Uint64())
	return i.repeatOnEveryNode(func(ctx context.Context, connection *grpc.ClientConn) {
		admin := cellindexv1.NewAdminServiceClient(connection)
		_, err := admin.StartOperation(ctx, request)
		for _, detail := range status.Convert(err).Details() {
			if refusal, _ := detail.(*cellindexv1.Refusal); refusal.GetRequiredConfirmedCount() > 0 {
				confirmed := request.CloneVT()
				confirmed.ConfirmedCount = refusal.RequiredConfirmedCount
				_, _ = admin.StartOperation(ctx, confirmed)
			}
		}
	})
}

func (i *injector) drainNode(target *Machine) (stopRequesting func()) {
	return i.startOperation(&cellindexv1.StartOperationRequest{
		Kind: cellindexv1.Operation_DRAIN, Selector: &cellindexv1.NodeSelector{Nodes: ListHosts(target)},
	})
}

func (i *injector) addCell(*Machine) (stopRequesting func()) {
	return i.startOperation(&cellindexv1.StartOperationRequest{Kind: cellindexv1.Operation_ADD_CELLS, CellCount: 1})
}

func (i *injector) removeCell(*Machine) (stopRequesting func()) {
	cell := routing.CellID(1 + i.Random.IntN(3))
	return i.startOperation(&cellindexv1.StartOperationRequest{
		Kind: cellindexv1.Operation_REMOVE_CELLS, Cells: []string{cell.String()},
	})
}

func (i *injector) cancelMoves(*Machine) (stop func()) {
	return i.repeatOnEveryNode(func(ctx context.Context, connection *grpc.ClientConn) {
		service := cellindexv1.NewMoveServiceClient(connection)
		listed, _ := service.ListMoves(ctx, &cellindexv1.ListMovesRequest{})
		for _, move := range listed.GetMoves() {
			if move.EndTime == nil {
				_, _ = service.CancelMove(ctx, &cellindexv1.CancelMoveRequest{Id: move.Id})
			}
		}
	})
}

func (i *injector) cancelDrains(*Machine) (stop func()) {
	request := &cellindexv1.ReleaseNodesRequest{
		Kind: cellindexv1.Operation_DRAIN, Selector: &cellindexv1.NodeSelector{Nodes: ListHosts(i.Machines...)},
	}
	return i.repeatOnEveryNode(func(ctx context.Context, connection *grpc.ClientConn) {
		_, _ = cellindexv1.NewAdminServiceClient(connection).ReleaseNodes(ctx, request)
	})
}

// wipeControlNodes returns the operator's recovery, which starts by ending all other faults.
func (i *injector) wipeControlNodes(*Machine) (recoverControl func()) {
	for _, machine := range i.ControlMachines() {
		restartWiped(machine)
	}
	return i.recoverControl
}

func (i *injector) recoverControl() {
	i.endAllFaults()
	time.Sleep(witnessPeriod)
	observer := i.WaitUntil("any node answers", func(*cellindexv1.RegionStatus) bool { return true }).Observer
	// The call is refused if enough of the control cell has moved to other nodes.
	_, err := i.recoverControlOn(i.FindMachine(observer))
	i.logger.Info("requested the recovery of the control cell", "error", err)
	i.ConnectToControl()
}

// shortenRepairDelay makes later faults start repairs, which further faults interrupt.
func (i *injector) shortenRepairDelay() { i.setRepairDelay(time.Second) }

func (i *injector) setRepairDelay(delay time.Duration) {
	// The controller starts to lead shortly after its replica.
	i.WaitUntil("the repair delay is set", func(*cellindexv1.RegionStatus) bool {
		adminService := cellindexv1.NewAdminServiceClient(i.ConnectToControl())
		_, err := adminService.UpdateAutomation(i.t.Context(), &cellindexv1.Automation{
			RepairDelay: durationpb.New(delay),
		})
		return err == nil
	})
}

// waitForOperations requires every accepted operation and move to end unattended.
func (i *injector) waitForOperations() {
	running := i.listRunningOperations()
	deadline := time.Now().Add(RecoveryTimeout)
	for ; len(running) > 0 && time.Now().Before(deadline); running = i.listRunningOperations() {
		time.Sleep(pollInterval)
	}
	require.Empty(i.t, running)
}

// listRunningOperations lists a failed call like an operation.
func (i *injector) listRunningOperations() (running []string) {
	leader := i.ConnectToControl()
	adminService := cellindexv1.NewAdminServiceClient(leader)
	operations, err := adminService.ListOperations(i.t.Context(), &cellindexv1.ListOperationsRequest{})
	if err != nil {
		return []string{err.Error()}
	}
	moves, err := cellindexv1.NewMoveServiceClient(leader).ListMoves(i.t.Context(), &cellindexv1.ListMovesRequest{})
	if err != nil {
		return []string{err.Error()}
	}
	for _, operation := range operations.Operations {
		if operation.State == cellindexv1.Operation_RUNNING {
			running = append(running, operation.String())
		}
	}
	for _, move := range moves.Moves {
		if move.EndTime == nil {
			running = append(running, move.String())
		}
	}
	return running
}
