package upload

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
	"github.com/vokara/cellindex/internal/cell/backup"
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
	Reader      backup.Reader
	GetRegionID func() string
	// GetMapVersion returns the version of the node's routing map, or zero.
	GetMapVersion func() routing.Version
	// GetFence returns the latest incarnation of a cell that a recovery has announced to the node, or 0.
	GetFence  func(routing.CellID) uint64
	Pool      *transport.Pool
	WallClock func() time.Time
	// FindMedianTime returns the median of a reading of WallClock and the clocks of other failure domains.
	FindMedianTime func(own time.Time) time.Time
	Logger         *slog.Logger
}

// Service writes the backups of the cells that a node leads. It is safe for concurrent use.
type Service struct {
	peerpb.UnimplementedCellBackupServiceServer
	backup.Reader

	Config    Config
	startTime time.Time
	// snapshotSlot limits a node to one checkpoint upload or merge at a time.
	snapshotSlot                  *semaphore.Weighted
	snapshotLimiter, scrubLimiter *rate.Limiter

	mutex   sync.Mutex
	terms   map[routing.CellID]*Term
	members map[routing.CellID]*member
}

// Term is one leadership of a cell.
type Term struct {
	// Context ends with the term.
	Context context.Context
	Cell    routing.CellID
	Leader  *cell.Leader
	Store   *storage.Store
	// calls counts the RPCs and tasks that use leader.
	calls sync.WaitGroup
	// RestoreSlot admits one bucket restore at a time.
	RestoreSlot *semaphore.Weighted

	start     replica.TermStart
	startTime backup.WallTime
	// nonce is that of the term's WriterID, and not 0.
	nonce uint64
	// Writers is nil until the first shipper has loaded it.
	Writers atomic.Pointer[WriterHistory]
	// firstRetainedIndex is the first entry for whose upload the replacement of a member waits, or 0.
	firstRetainedIndex atomic.Uint64
	// A request ends the current upload interval, check interval, or restoreReportInterval.
	UploadRequests, checkRequests, ReportRequests requests
}

// requests holds at most one pending request.
type requests chan struct{}

func (r requests) AddRequest() {
	select {
	case r <- struct{}{}:
	default:
	}
}

// NewService returns a Service that leads no cell.
func NewService(config Config) *Service {
	return &Service{
		Reader:          config.Reader,
		Config:          config,
		snapshotSlot:    semaphore.NewWeighted(1),
		snapshotLimiter: rate.NewLimiter(snapshotBytesPerSecond, snapshotBurstSize),
		scrubLimiter:    rate.NewLimiter(scrubBytesPerSecond, backup.ScrubBurstSize),
		startTime:       time.Now(),
		members:         map[routing.CellID]*member{},
		terms:           map[routing.CellID]*Term{},
	}
}

// Lead writes the backup of a cell whenever its settings enable that, until ctx ends with the term.
// It runs task meanwhile, and waits for it.
func (s *Service) Lead(ctx context.Context, leader *cell.Leader, store *storage.Store, task func(*Term)) {
	startTime := backup.NewWallTime(s.Config.WallClock())
	start, err := leader.Replica().WaitForTermStart(ctx)
	if err != nil {
		return // The term has ended.
	}
	state, _ := leader.Ownership()
	t := &Term{
		Context:        ctx,
		Cell:           state.Cell,
		Leader:         leader,
		Store:          store,
		RestoreSlot:    semaphore.NewWeighted(1),
		start:          start,
		startTime:      startTime,
		nonce:          rand.Uint64() | 1,
		UploadRequests: make(requests, 1),
		checkRequests:  make(requests, 1),
		ReportRequests: make(requests, 1),
	}
	s.setTerm(t.Cell, t)
	defer t.calls.Wait()
	defer s.setTerm(t.Cell, nil)
	leader.Go(&t.calls, func() { task(t) })
	s.runShippers(t)
}

func (s *Service) setTerm(id routing.CellID, t *Term) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.terms[id] = t
}

// AcquireTerm returns a term that the caller must release.
func (s *Service) AcquireTerm(regionID string, cellID uint32) (*Term, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := s.terms[routing.CellID(cellID)]
	if t == nil || regionID != s.Config.GetRegionID() {
		return nil, cellindexv1.Errorf(cellindexv1.Error_NOT_LEADER,
			"the node does not lead %v of region %s", routing.CellID(cellID), regionID)
	}
	t.calls.Add(1)
	return t, nil
}

// Release ends the use of a result of AcquireTerm.
func (t *Term) Release() { t.calls.Done() }

// GrantReleaseLimits implements peerpb.CellBackupServiceServer.
func (s *Service) GrantReleaseLimits(
	_ context.Context, request *peerpb.GrantReleaseLimitsRequest,
) (*peerpb.GrantReleaseLimitsResponse, error) {
	for _, grant := range request.Grants {
		t, err := s.AcquireTerm(request.RegionId, grant.CellId)
		if err != nil {
			continue // The next leader requests its own limit.
		}
		if t.Leader.Replica().Descriptor().Incarnation == grant.Incarnation && t.start.Term == grant.Term {
			t.Leader.Limiter.Grant(grant.Limit)
		}
		t.Release()
	}
	return &peerpb.GrantReleaseLimitsResponse{}, nil
}

// SetRetention implements peerpb.CellBackupServiceServer.
func (s *Service) SetRetention(
	_ context.Context, request *peerpb.SetRetentionRequest,
) (*peerpb.SetRetentionResponse, error) {
	t, err := s.AcquireTerm(request.RegionId, request.CellId)
	if err != nil {
		return nil, err
	}
	defer t.Release()
	err = t.Leader.Retention.UpdateSettings(t.Context, request.Settings, request.BaseRevision)
	if errors.Is(err, cell.ErrRetentionChanged) {
		return nil, status.Error(codes.Aborted, err.Error())
	}
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &peerpb.SetRetentionResponse{Settings: t.Leader.Retention.Settings()}, nil
}
