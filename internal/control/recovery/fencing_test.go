package recovery

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
)

// scriptedHost has at most one replica of cell 1, which ignores fences.
type scriptedHost struct {
	peerpb.UnimplementedHostServiceServer
	peerpb.UnimplementedNodeServiceServer
	mutex            sync.Mutex
	replicas         []*peerpb.ReplicaInspection
	beforeInspection func()
	hasFence         bool
	recovered        *peerpb.RecoverReplicaRequest
	orderErr         error
}

func (h *scriptedHost) InspectReplicas(context.Context, *peerpb.HostTarget) (*peerpb.InspectReplicasResponse, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.beforeInspection()
	response := &peerpb.InspectReplicasResponse{Replicas: h.replicas, ProtocolVersion: peerpb.CurrentProtocol}
	return response.CloneVT(), nil
}

func (h *scriptedHost) ExchangeFences(
	_ context.Context, request *peerpb.ExchangeFencesRequest,
) (*peerpb.ExchangeFencesResponse, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.hasFence = true
	return &peerpb.ExchangeFencesResponse{Fences: request.Fences, IsDurable: true}, nil
}

// ProbeReplica reports a leader if the replica is the only voter.
func (h *scriptedHost) ProbeReplica(context.Context, *peerpb.HostTarget) (*peerpb.ProbeReplicaResponse, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	status := &peerpb.ReplicaStatus{Cell: h.replicas[0].Manifest.Cell}
	if len(status.Cell.Members) == 1 {
		status.LeaderReplicaId = 1
	}
	return &peerpb.ProbeReplicaResponse{Replica: &peerpb.ReplicaReport{Status: status}}, nil
}

func (h *scriptedHost) RecoverReplica(
	_ context.Context, request *peerpb.RecoverReplicaRequest,
) (*peerpb.RecoverReplicaResponse, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.recovered = request
	return &peerpb.RecoverReplicaResponse{}, h.orderErr
}

// newInspection returns voter 1 of cell 1.
func newInspection(t *testing.T, incarnation, lastIndex, voterCount uint64) []*peerpb.ReplicaInspection {
	state, err := cell.InitialEffects(1, time.Hour, routing.FullSpan)
	require.NoError(t, err)
	descriptor := &peerpb.CellDescriptor{CellId: 1, Incarnation: incarnation}
	for index := range voterCount {
		descriptor.Members = append(descriptor.Members, &peerpb.Member{ReplicaId: index + 1, Node: "node-1"})
	}
	manifest := &peerpb.ReplicaManifest{ReplicaId: 1, Cell: descriptor}
	return []*peerpb.ReplicaInspection{{Sequence: 2, Manifest: manifest, LastIndex: lastIndex, State: state}}
}

func recoverTestCell(ctx context.Context, region Region) error {
	_, err := region.RecoverCell(ctx, 1, &cellindexv1.RecoverCellRequest{AcceptFreedLocations: true})
	return err
}

// newBackupSource returns a backup of cell 1 that ends at index 20 with state.
func newBackupSource(state ownership.ReplicaState) BackupSource {
	end := backup.End{Point: &peerpb.RestorePoint{Incarnation: 1, LastIndex: 20}}
	request := &cellindexv1.RestoreCellRequest{}
	return BackupSource{RestoreCellRequest: request, State: &backup.PastState{Ownership: state, End: end}}
}

func newEmptySource() EmptySource {
	return EmptySource{RecreateCellRequest: &cellindexv1.RecreateCellRequest{DiscardedNodes: []string{"node-1"}}}
}

func planAndFence(ctx context.Context, region Region, source Source) error {
	restart, err := region.PlanRestart(ctx, 1, source)
	if err != nil {
		return err
	}
	return restart.Fence(ctx)
}

func fenceForRestoration(ctx context.Context, region Region) error {
	return planAndFence(ctx, region, newBackupSource(newEmptyState(1)))
}

func fenceForRecreation(ctx context.Context, region Region) error {
	return planAndFence(ctx, region, newEmptySource())
}

func TestRecoveryDiscardsNoReplicaThatStartedAfterItsInspection(t *testing.T) {
	for name, command := range map[string]func(context.Context, Region) error{
		"recover": recoverTestCell, "restore": fenceForRestoration, "recreate": fenceForRecreation,
	} {
		for _, timing := range []string{"never", "before the fence", "during the fence"} {
			t.Run(name+"/"+timing, func(t *testing.T) {
				host, concurrent, inspectionCount := &scriptedHost{}, newInspection(t, 2, 11, 1), 0
				if name != "recreate" {
					host.replicas = newInspection(t, 1, 10, 3)
				}
				host.beforeInspection = func() {
					inspectionCount++
					if (timing == "before the fence" && inspectionCount > 1) || (timing != "never" && host.hasFence) {
						host.replicas = concurrent
					}
				}
				region := startRegion(t, host)
				err := command(t.Context(), region)
				if timing == "never" {
					require.NoError(t, err)
					return
				}
				require.Equal(t, codes.Aborted, grpcstatus.Code(err), err)
				require.Nil(t, host.recovered)
				require.Equal(t, timing == "during the fence", host.hasFence)
			})
		}
	}
}

func TestRepetitionOfAnAbortedRecoveryKnowsThatItsIncarnationNeverRan(t *testing.T) {
	for _, step := range []string{"fence", "order"} {
		t.Run(step, func(t *testing.T) {
			host := &scriptedHost{replicas: newInspection(t, 1, 10, 3)}
			host.beforeInspection = func() {
				if step == "fence" && host.hasFence {
					host.hasFence = false
					host.replicas[0].LastIndex++
				}
			}
			if step == "order" {
				host.orderErr = grpcstatus.Error(codes.OutOfRange, "the log ends at index 11")
			}
			region := startRegion(t, host)
			for range 2 {
				host.hasFence = false
				err := recoverTestCell(t.Context(), region)
				require.Equal(t, codes.Aborted, grpcstatus.Code(err), err)
				repetition, err := region.PlanRestart(t.Context(), 1, replicaSource{&cellindexv1.RecoverCellRequest{}})
				require.NoError(t, err)
				require.False(t, repetition.mayHaveSuccessor())
			}

			// The order can have taken effect.
			host.beforeInspection, host.orderErr = func() {}, grpcstatus.Error(codes.DeadlineExceeded, "no answer")
			require.ErrorContains(t, recoverTestCell(t.Context(), region), "no answer")
			repetition, err := region.PlanRestart(t.Context(), 1, replicaSource{&cellindexv1.RecoverCellRequest{}})
			require.NoError(t, err)
			require.True(t, repetition.mayHaveSuccessor())
		})
	}
}

func TestRestorationYieldsToAFenceThatRoseDuringItsInspection(t *testing.T) {
	host := &scriptedHost{}
	region := startRegion(t, host)
	host.beforeInspection = func() { region.Fences.Merge(t.Context(), &peerpb.Fence{CellId: 1, Incarnation: 2}) }
	require.ErrorContains(t, fenceForRestoration(t.Context(), region), "the fence of cell-001 is 2, expected 0")
	require.EqualValues(t, 2, region.Fences.GetIncarnation(1))
}

// Its nodes have not stored the fence yet, so it can be serving.
func TestRecoveryDiscardsNoIntactMajorityBelowTheFence(t *testing.T) {
	host := &scriptedHost{replicas: newInspection(t, 1, 10, 1), beforeInspection: func() {}}
	region := startRegion(t, host)
	region.Fences.Merge(t.Context(), &peerpb.Fence{CellId: 1, Incarnation: 2})
	require.ErrorContains(t, recoverTestCell(t.Context(), region), "needs no recovery")
	require.Nil(t, host.recovered)
}

// lateGrantHost is also a control cell, which grants a limit of an hour just before that limit is closed.
type lateGrantHost struct {
	scriptedHost
	peerpb.UnimplementedControlServiceServer
}

func (*lateGrantHost) CloseReleaseLimit(
	_ context.Context, request *peerpb.CloseReleaseLimitRequest,
) (*peerpb.ReleaseRecord, error) {
	record := &peerpb.ReleaseRecord{ControlEpoch: routing.FirstControlEpoch}
	if request.MinIncarnation == 2 {
		record.Incarnation, record.CellTime = 1, int64(time.Hour)
	}
	return record, nil
}

func TestRecoveryFailsIfGarbageIsReleasedBeforeItClosesTheLimit(t *testing.T) {
	host := &lateGrantHost{}
	host.replicas, host.beforeInspection = newInspection(t, 1, 10, 3), func() {}
	host.replicas[0].CommittedStateSize = uint64(len(host.replicas[0].State))
	_, err := startRegion(t, host).RecoverCell(t.Context(), 1, &cellindexv1.RecoverCellRequest{})
	require.Equal(t, codes.Aborted, grpcstatus.Code(err), err)
	require.ErrorContains(t, err, "--accept-freed-locations")
	require.Nil(t, host.recovered)
}

// lateMapHost has a routing map that the recovery learns of only with its fence.
type lateMapHost struct {
	scriptedHost
	*mapstore.Store
}

func (h *lateMapHost) ExchangeFences(
	ctx context.Context, request *peerpb.ExchangeFencesRequest,
) (*peerpb.ExchangeFencesResponse, error) {
	response, err := h.scriptedHost.ExchangeFences(ctx, request)
	response.RoutingMapVersion = h.Current().Version().Proto()
	return response, err
}

func TestRecoveryFailsIfAHandoverPrecedesItsFence(t *testing.T) {
	for _, handovers := range []*cellindexv1.Handovers{nil, {Epoch: 1}} {
		host := &lateMapHost{Store: mapstore.Open(mapstore.Config{})}
		host.replicas, host.beforeInspection = newInspection(t, 1, 10, 3), func() {}
		region := startRegion(t, host)
		settings := &cellindexv1.RetentionSettings{Handovers: handovers}
		state, err := (&peerpb.ControlState{Retention: settings}).MarshalVT()
		require.NoError(t, err)
		later, err := region.Map.Apply(routing.Change{ControlBackup: state})
		require.NoError(t, errors.Join(err, host.Set(later)))

		_, isRepeated := errors.AsType[*OutdatedPlanError](recoverTestCell(t.Context(), region))
		require.Equal(t, handovers != nil, isRepeated)
		require.Equal(t, handovers != nil, host.recovered == nil)
	}
}
