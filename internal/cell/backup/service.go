package backup

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/storage"
)

const (
	snapshotBytesPerSecond = 64 << 20
	snapshotBurstSize      = 1 << 20
)

// Config holds the parts of a node that a Service uses.
type Config struct {
	// The Directory of Reader is on the file system of the replicas. NewService empties it.
	Reader      Reader
	GetRegionID func() string
	// GetMapVersion returns the version of the node's routing map, or zero.
	GetMapVersion func() routing.Version
	// GetFence returns the latest incarnation of a cell that a recovery has announced to the node, or 0.
	GetFence  func(routing.CellID) uint64
	Pool      *transport.Pool
	WallClock func() time.Time
	Logger    *slog.Logger
}

// Service writes the backups of the cells that a node leads, and reads backups for it.
// It is safe for concurrent use.
type Service struct {
	peerpb.UnimplementedCellBackupServiceServer
	Reader

	config    Config
	startTime time.Time
	// snapshotSlot limits a node to one checkpoint upload or merge at a time.
	snapshotSlot                  *semaphore.Weighted
	snapshotLimiter, scrubLimiter *rate.Limiter
	// stagingSlot limits a node to staging one store at a time, which saturates its disk's bandwidth.
	stagingSlot *semaphore.Weighted

	mutex   sync.Mutex
	terms   map[routing.CellID]*term
	members map[routing.CellID]*member
}

// term is one leadership of a cell.
type term struct {
	ctx    context.Context
	cell   routing.CellID
	leader *cell.Leader
	store  *storage.Store
	// calls counts the RPCs and tasks that use leader.
	calls sync.WaitGroup
	// restoreSlot admits one bucket restore at a time.
	restoreSlot *semaphore.Weighted

	start     replica.TermStart
	startTime wallTime
	// nonce is that of the term's writerID, and not 0.
	nonce uint64
	// writers is nil until the first shipper has loaded it.
	writers atomic.Pointer[writerHistory]
	// firstRetainedIndex is the first entry for whose upload the replacement of a member waits, or 0.
	firstRetainedIndex atomic.Uint64
	// A request ends the current upload interval, check interval, or restoreReportInterval.
	uploadRequests, checkRequests, reportRequests requests
}

// requests holds at most one pending request.
type requests chan struct{}

func (r requests) addRequest() {
	select {
	case r <- struct{}{}:
	default:
	}
}

// NewService returns a Service that leads no cell.
func NewService(config Config) (*Service, error) {
	return &Service{
		Reader:          config.Reader,
		config:          config,
		snapshotSlot:    semaphore.NewWeighted(1),
		snapshotLimiter: rate.NewLimiter(snapshotBytesPerSecond, snapshotBurstSize),
		scrubLimiter:    rate.NewLimiter(scrubBytesPerSecond, scrubBurstSize),
		startTime:       time.Now(),
		members:         map[routing.CellID]*member{},
		stagingSlot:     semaphore.NewWeighted(1),
		terms:           map[routing.CellID]*term{},
	}, config.Reader.FS.RemoveAll(config.Reader.Directory)
}

// Lead writes the backup of a cell whenever its settings enable that, until ctx ends with the term.
func (s *Service) Lead(ctx context.Context, leader *cell.Leader, store *storage.Store) {
	startTime := newWallTime(s.config.WallClock())
	start, err := leader.Replica().WaitForTermStart(ctx)
	if err != nil {
		return // The term has ended.
	}
	state, _ := leader.Ownership()
	t := &term{
		ctx:            ctx,
		cell:           state.Cell,
		leader:         leader,
		store:          store,
		restoreSlot:    semaphore.NewWeighted(1),
		start:          start,
		startTime:      startTime,
		nonce:          rand.Uint64() | 1,
		uploadRequests: make(requests, 1),
		checkRequests:  make(requests, 1),
		reportRequests: make(requests, 1),
	}
	s.setTerm(t.cell, t)
	defer t.calls.Wait()
	defer s.setTerm(t.cell, nil)
	leader.Go(&t.calls, func() { s.runRestoreReports(t) })
	s.runShippers(t)
}

func (s *Service) setTerm(id routing.CellID, t *term) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.terms[id] = t
}

// acquireTerm returns a term whose calls the caller must mark as done.
func (s *Service) acquireTerm(regionID string, cellID uint32) (*term, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := s.terms[routing.CellID(cellID)]
	if t == nil || regionID != s.config.GetRegionID() {
		return nil, cellindexv1.Errorf(cellindexv1.Error_NOT_LEADER,
			"the node does not lead %v of region %s", routing.CellID(cellID), regionID)
	}
	t.calls.Add(1)
	return t, nil
}

// GrantReleaseLimits implements peerpb.CellBackupServiceServer.
func (s *Service) GrantReleaseLimits(
	_ context.Context, request *peerpb.GrantReleaseLimitsRequest,
) (*peerpb.GrantReleaseLimitsResponse, error) {
	for _, grant := range request.Grants {
		t, err := s.acquireTerm(request.RegionId, grant.CellId)
		if err != nil {
			continue // The next leader requests its own limit.
		}
		if t.leader.Replica().Descriptor().Incarnation == grant.Incarnation && t.start.Term == grant.Term {
			t.leader.Limiter.Grant(grant.Limit)
		}
		t.calls.Done()
	}
	return &peerpb.GrantReleaseLimitsResponse{}, nil
}

// SetRetention implements peerpb.CellBackupServiceServer.
func (s *Service) SetRetention(
	_ context.Context, request *peerpb.SetRetentionRequest,
) (*peerpb.SetRetentionResponse, error) {
	t, err := s.acquireTerm(request.RegionId, request.CellId)
	if err != nil {
		return nil, err
	}
	defer t.calls.Done()
	err = t.leader.Retention.UpdateSettings(t.ctx, request.Settings, request.BaseRevision)
	if errors.Is(err, cell.ErrRetentionChanged) {
		return nil, status.Error(codes.Aborted, err.Error())
	}
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &peerpb.SetRetentionResponse{Settings: t.leader.Retention.Settings()}, nil
}
