package move

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/rpc/fence"
	"github.com/vokara/cellindex/internal/rpc/peer"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// callAttemptTimeout is short, so that a silent node delays an activation little.
	callAttemptTimeout = time.Second
	// maxCallAttemptTimeout covers the revocation of a move, which takes five round trips and a commit.
	maxCallAttemptTimeout = 16 * callAttemptTimeout
	leaderCallTimeout     = 5 * callAttemptTimeout
	leaderRetryInterval   = 50 * time.Millisecond
)

var errNoRoutingMap = errors.New("the node has no routing map")

// Config holds the dependencies of a Service.
type Config struct {
	// GetMap supplies the addresses of other cells. It may return nil.
	GetMap func() *routing.Map
	Fences *fence.Store
	// CollectEvidence inspects the reachable replicas of the region, and updates the routing map and Fences.
	CollectEvidence func(context.Context) (ownership.Evidence, error)
	// FindLeader returns the leader of a cell of which the node has a follower, and otherwise nil. It may be nil.
	FindLeader func(routing.CellID) *peerpb.Member
	Pool       *transport.Pool
	Caller     *peer.Caller
	// MinTableSize is that of cell.CopyLimits.
	MinTableSize int
	// WaitForBandwidth paces the copied bytes together with the node's other copies.
	WaitForBandwidth func(ctx context.Context, class scheduling.WorkClass, size int) error
	Logger           *slog.Logger
}

// Service runs the moves of the cells that one node leads. It is safe for concurrent use.
type Service struct {
	peerpb.UnimplementedTransferServiceServer
	config Config

	mutex sync.Mutex
	terms map[routing.CellID]*term
}

// NewService returns a Service. Pass its Lead method to each cell of the node.
func NewService(config Config) *Service {
	return &Service{config: config, terms: map[routing.CellID]*term{}}
}

// Lead runs the moves of leader's cell until ctx ends. It is a cell.Config.Lead.
func (s *Service) Lead(ctx context.Context, leader *cell.Leader) {
	state, _ := leader.Ownership()
	t := &term{
		ctx:           fence.WithSender(ctx, state.Cell, leader.Replica().Descriptor().Incarnation),
		config:        s.config,
		leader:        leader,
		workers:       map[ownership.Move]*worker{},
		boundaryTasks: map[boundaryOrder]*boundaryTask{},
		relief:        newReliefMoves(),
		disputePeers:  map[routing.CellID]bool{},
	}
	s.mutex.Lock()
	s.terms[state.Cell] = t
	s.mutex.Unlock()

	leader.Go(&t.tasks, t.publishClaims)
	t.superviseWorkers()

	s.mutex.Lock()
	delete(s.terms, state.Cell)
	s.mutex.Unlock()
	t.tasks.Wait()
}

// handleRequest runs an RPC about a move on the leader of cellID.
func handleRequest[Response any](
	ctx context.Context, s *Service, cellID uint32, message *peerpb.Move,
	handler func(context.Context, *term, ownership.Move) (*Response, error),
) (*Response, error) {
	move, err := ownership.ParseMove(message)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return handleAsLeader(
		ctx,
		s,
		cellID,
		func(ctx context.Context, t *term) (*Response, error) { return handler(ctx, t, move) },
	)
}

// handleAsLeader runs an RPC on the leader of cellID. The context of handler also
// ends with the term.
func handleAsLeader[Response any](
	ctx context.Context,
	s *Service,
	cellID uint32,
	handler func(context.Context, *term) (*Response, error),
) (*Response, error) {
	t := s.acquireTerm(routing.CellID(cellID))
	if t == nil {
		return nil, cellindexv1.Errorf(
			cellindexv1.Error_NOT_LEADER,
			"the node does not lead %v",
			routing.CellID(cellID),
		)
	}
	defer t.tasks.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.ctx, cancel)()

	response, err := handler(ctx, t)
	return response, convertError(err)
}

// acquireTerm returns nil, or a term whose tasks the caller must mark as done.
func (s *Service) acquireTerm(id routing.CellID) *term {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := s.terms[id]
	if t != nil {
		t.tasks.Add(1)
	}
	return t
}

func convertError(err error) error {
	switch _, isStatus := status.FromError(err); {
	case isStatus:
		return err
	case errors.Is(err, ownership.ErrRefused):
		return status.Error(codes.FailedPrecondition, err.Error())
	default:
		return status.Error(codes.Unavailable, err.Error())
	}
}

// callLeader runs call against the leader of another cell. It fails after leaderCallTimeout without a leader. After
// a timeout it doubles that of the next attempts, since each of those can need the same slow round trips and commit.
func callLeader[Response any](
	ctx context.Context, config Config, id routing.CellID,
	call func(context.Context, peerpb.TransferServiceClient) (*Response, error),
) (*Response, error) {
	for startTime, attemptTimeout := time.Now(), callAttemptTimeout; ; {
		routingMap := config.GetMap()
		if routingMap == nil {
			return nil, errNoRoutingMap
		}
		target, hasTimedOut := peer.TargetIn(routingMap, id), false
		target.AttemptTimeout, target.MaxAttemptCount = attemptTimeout, len(target.Nodes)
		sendRequest := func(ctx context.Context, connection *grpc.ClientConn) (*Response, error) {
			response, err := call(ctx, peerpb.NewTransferServiceClient(connection))
			deadline, _ := ctx.Deadline()
			hasTimedOut = hasTimedOut || !time.Now().Before(deadline)
			return response, err
		}
		response, err := peer.CallLeader(ctx, config.Caller, target, sendRequest)
		reason := cellindexv1.AsError(err).GetReason()
		isRepeated := reason == cellindexv1.Error_NOT_LEADER || reason == cellindexv1.Error_UNAVAILABLE
		if hasTimedOut {
			attemptTimeout *= 2
		} else if time.Since(startTime) >= leaderCallTimeout {
			isRepeated = false
		}
		if !isRepeated || attemptTimeout > maxCallAttemptTimeout || !concurrent.Sleep(ctx, leaderRetryInterval) {
			return response, err
		}
	}
}
