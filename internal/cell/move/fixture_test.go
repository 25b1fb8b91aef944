package move

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/celltest"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/replica/replicatest"
	"github.com/vokara/cellindex/internal/rpc/fence"
	"github.com/vokara/cellindex/internal/rpc/peer"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

// region is two replicated cells on three nodes, which run the production
// Service over gRPC, on simulated time. Cell 1 starts with every key.
type region struct {
	lacksBandwidth atomic.Bool
	routingMap     atomic.Pointer[routing.Map]
	t              *testing.T
	config         Config
	cells          map[routing.CellID]*celltest.ReplicatedCell
	nodes          map[string]*fakeNode
	lead           func(context.Context, *replicatest.Node, *cell.Leader)

	// controlConfig makes the calls of a control cell that knows no fence.
	controlConfig Config
	// isPartitioned fails all traffic between the two cells.
	isPartitioned atomic.Bool
	// inspectBatch, if set, sees each batch before the destination does.
	inspectBatch atomic.Pointer[func(*peerpb.TransferBatch)]
	breakpoint   atomic.Pointer[breakpoint]
}

// breakpoint stops the sender that logs message.
type breakpoint struct {
	message          string
	reached, resumed chan struct{}
}

func runInRegion(t *testing.T, test func(*testing.T, *region)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, startRegion(t)) })
}

func startRegion(t *testing.T) *region { return startRegionAt(t, 0, 0) }

// startRegionAt takes the protocol versions of cells 1 and 2, or 0 for the current one.
func startRegionAt(t *testing.T, firstVersion, secondVersion uint32, configure ...func(*Config)) *region {
	nodeNames := []string{"node-1", "node-2", "node-3"}
	r := &region{t: t, cells: map[routing.CellID]*celltest.ReplicatedCell{}, nodes: map[string]*fakeNode{}}
	r.routingMap.Store(celltest.NewRoutingMap(t))
	network := transporttest.NewNetwork()
	fences := fence.Open(fence.Config{})
	pool := transport.NewPool(transport.Dialer{
		Network: network, GRPCOptions: []grpc.DialOption{fences.NewDialOption()},
	})
	controlPool := transport.NewPool(transport.Dialer{Network: network})
	t.Cleanup(pool.Close)
	t.Cleanup(controlPool.Close)
	r.controlConfig = Config{GetMap: r.routingMap.Load, Caller: peer.NewCaller(controlPool)}
	r.config = Config{
		GetMap: r.routingMap.Load,
		Fences: fences,
		// The region has no third cell.
		CollectEvidence: func(context.Context) (ownership.Evidence, error) { return ownership.Evidence{}, nil },
		Pool:            pool,
		Caller:          peer.NewCaller(pool),
		WaitForBandwidth: func(ctx context.Context, _ scheduling.WorkClass, size int) error {
			if size > 0 && r.lacksBandwidth.Load() {
				<-ctx.Done()
			}
			return ctx.Err()
		},
		Logger: slog.New(breakpointHandler{slog.NewTextHandler(t.Output(), nil), r}),
	}
	for _, change := range configure {
		change(&r.config)
	}

	services := map[string]*Service{}
	for _, name := range nodeNames {
		services[name] = NewService(r.config)
		server := grpc.NewServer(grpc.UnaryInterceptor(r.interceptCall), grpc.StreamInterceptor(r.interceptStream))
		peerpb.RegisterTransferServiceServer(server, services[name])
		r.nodes[name] = &fakeNode{name: name}
		peerpb.RegisterNodeServiceServer(server, r.nodes[name])
		listener, err := network.Listen(name + ":1")
		require.NoError(t, err)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
	}
	r.lead = func(ctx context.Context, node *replicatest.Node, leader *cell.Leader) {
		services[node.Name].Lead(ctx, leader)
	}
	r.cells[1] = celltest.Start(t, celltest.Options{
		ID: 1, Spans: []routing.Span{routing.FullSpan}, Lead: r.lead, ProtocolVersion: firstVersion,
	})
	r.cells[2] = celltest.Start(t, celltest.Options{ID: 2, Lead: r.lead, ProtocolVersion: secondVersion})
	return r
}

func newMove(span routing.Span, source routing.CellID, epoch routing.Epoch) ownership.Move {
	return ownership.Move{
		ID:          fmt.Sprint(span, "-", epoch),
		Span:        span,
		Source:      source,
		Destination: 3 - source,
		Epoch:       epoch,
	}
}

// reconcileMove does what the control cell does for a move.
func (r *region) reconcileMove(move ownership.Move, cancelReason string) *peerpb.TransferStatus {
	return r.sendOrder(&peerpb.ReconcileMoveRequest{Move: move.Proto(), CancelReason: cancelReason})
}

func (r *region) sendOrder(request *peerpb.ReconcileMoveRequest) *peerpb.TransferStatus {
	sendRequest := func(ctx context.Context, source peerpb.TransferServiceClient) (*peerpb.TransferStatus, error) {
		return source.ReconcileMove(ctx, request)
	}
	actual, err := callLeader(r.t.Context(), r.controlConfig, routing.CellID(request.Move.Source), sendRequest)
	require.NoError(r.t, err)
	return actual
}

// requireOutcome waits until both cells have ended move, and returns the cancellation reason.
func (r *region) requireOutcome(move ownership.Move, expected peerpb.TransferStatus_State) string {
	r.t.Helper()
	actual := r.reconcileMove(move, "")
	deadline := time.Now().Add(time.Minute)
	for actual.State == peerpb.TransferStatus_RUNNING && time.Now().Before(deadline) {
		time.Sleep(100 * time.Millisecond)
		actual = r.reconcileMove(move, "")
	}
	require.Equal(r.t, expected, actual.State, "status: %v", actual)
	return actual.CancelReason
}

func (r *region) waitUntilNoMoveRemains() {
	for _, c := range r.cells {
		c.WaitUntil("the cell has no moves", func() bool {
			report := c.GetReplica(c.WaitForLeader()).Report()
			return len(report.IncomingMoves)+len(report.OutgoingMoves) == 0
		})
	}
}

// startUntil starts move, and returns while its sender is logging message.
func (r *region) startUntil(move ownership.Move, message string) (resume func()) {
	stop := &breakpoint{message, make(chan struct{}), make(chan struct{})}
	r.breakpoint.Store(stop)
	r.reconcileMove(move, "")
	<-stop.reached
	return sync.OnceFunc(func() { close(stop.resumed) })
}

type breakpointHandler struct {
	slog.Handler
	region *region
}

func (h breakpointHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return breakpointHandler{h.Handler.WithAttrs(attributes), h.region}
}

func (h breakpointHandler) Handle(ctx context.Context, record slog.Record) error {
	if stop := h.region.breakpoint.Load(); stop != nil && stop.message == record.Message &&
		h.region.breakpoint.CompareAndSwap(stop, nil) {
		close(stop.reached)
		select {
		case <-stop.resumed:
		case <-ctx.Done():
		}
	}
	return h.Handler.Handle(ctx, record)
}

var errPartitioned = status.Error(codes.Unavailable, "the cells are partitioned")

func (r *region) interceptCall(
	ctx context.Context,
	request any,
	info *grpc.UnaryServerInfo,
	handler grpc.UnaryHandler,
) (any, error) {
	if r.isPartitioned.Load() && info.FullMethod != peerpb.TransferService_ReconcileMove_FullMethodName {
		return nil, errPartitioned
	}
	getLeaderIncarnation := func(id routing.CellID) uint64 {
		t := info.Server.(*Service).acquireTerm(id)
		if t == nil {
			return 0
		}
		defer t.tasks.Done()
		return t.leader.Replica().Descriptor().Incarnation
	}
	// No fence stops a replica here, like those of a majority that has just returned from a partition.
	if err := r.config.Fences.CheckCall(ctx, getLeaderIncarnation); err != nil {
		return nil, err
	}
	return handler(ctx, request)
}

func (r *region) interceptStream(
	service any,
	stream grpc.ServerStream,
	_ *grpc.StreamServerInfo,
	handler grpc.StreamHandler,
) error {
	return handler(service, interceptedStream{stream, r})
}

type interceptedStream struct {
	grpc.ServerStream
	region *region
}

// RecvMsg drops messages silently during a partition, so that the sender must time out.
func (s interceptedStream) RecvMsg(message any) error {
	err := s.ServerStream.RecvMsg(message)
	for err == nil && s.region.isPartitioned.Load() {
		err = s.ServerStream.RecvMsg(message)
	}
	if inspect, batch := s.region.inspectBatch.Load(), message.(*peerpb.TransferRequest).GetBatch(); inspect != nil &&
		batch != nil {
		(*inspect)(batch)
	}
	return err
}
