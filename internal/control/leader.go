package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// The pause between rounds grows with the region, which bounds the rate of
// reports at 250 per second.
const (
	minRoundInterval     = 500 * time.Millisecond
	roundIntervalPerNode = 4 * time.Millisecond
)

// errSuperseded is permanent: a recovery has replaced this control cell.
var errSuperseded = fmt.Errorf("%w: the control cell is superseded", errNotLeading)

// step is a reconciler or a command. It runs on the leader's goroutine.
type step func(context.Context, *leader) error

// reconcilers run in this order in every round.
var reconcilers = []step{
	advanceMoves,
	recordOwners,
	recordCellSettings,
	fenceCells,
	reconcilePermits,
	recordMemberships,
	replaceReplicas,
	finishNodeOperations,
	evacuateLeaders,
	spreadLeaders,
	createPendingCells,
	advanceCellOperations,
	deleteRemovedCells,
	balanceBuckets,
}

// leader is the state of one period of leadership. Only its own goroutine
// accesses it, except for the channels and published.
type leader struct {
	Config
	store
	caller *peer.Caller

	// These are the latest observation. cells is sorted by ID.
	reports        status.Reports
	cells          []*status.Cell
	disputingCells map[routing.CellID]bool

	failures        failureDetector
	leaderChangedAt map[routing.CellID]time.Time
	loadAverages    map[routing.CellID]loadAverage
	overloadedSince map[routing.CellID]time.Time
	// obstacles says, by node or cell name, why the last round started no step for it.
	obstacles          map[string][]string
	pendingRepairCount int

	commands      chan submission
	registrations chan registration
	stopped       chan struct{}
	// published answers read-only calls, which must not wait for a round.
	published atomic.Pointer[snapshot]
}

type submission struct {
	command step
	result  chan error
}

type snapshot struct {
	state      *peerpb.ControlState
	operations *cellindexv1.ListOperationsResponse
}

func newLeader(config Config, log replicatedLog) *leader {
	return &leader{
		Config:          config,
		store:           store{log: log},
		caller:          peer.NewCaller(config.Pool),
		leaderChangedAt: map[routing.CellID]time.Time{},
		loadAverages:    map[routing.CellID]loadAverage{},
		commands:        make(chan submission),
		registrations:   make(chan registration),
		stopped:         make(chan struct{}),
	}
}

// run alternates rounds and commands until leadership is lost or ctx ends.
func (l *leader) run(ctx context.Context) (err error) {
	defer close(l.stopped)
	nextRound := time.NewTimer(0)
	for !errors.Is(err, errNotLeading) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case submitted := <-l.commands:
			err = l.runStep(ctx, submitted.command)
			submitted.result <- err
		case first := <-l.registrations:
			err = l.registerWaitingNodes(ctx, first)
		case <-nextRound.C:
			if err = l.runStep(ctx, runReconcilers); err != nil && ctx.Err() == nil {
				l.Logger.Warn("control round failed", "error", err)
			}
			nextRound.Reset(max(minRoundInterval, time.Duration(l.routingMap.NodeCount())*roundIntervalPerNode))
		}
	}
	return err
}

// submit passes call to the goroutine of l through queue, and waits for the result.
// Once accepted, a call completes even if ctx ends.
func submit[Call submission | registration](ctx context.Context, l *leader, queue chan<- Call, call Call, result <-chan error) error {
	select {
	case queue <- call:
		if err := <-result; !errors.Is(err, errNotLeading) {
			return err
		}
	case <-l.stopped:
	case <-ctx.Done():
		return ctx.Err()
	}
	return newNotLeaderError()
}

func (l *leader) runStep(ctx context.Context, run step) error {
	if err := l.observe(ctx); err != nil {
		return err
	}
	err := run(ctx, l)
	l.published.Store(&snapshot{l.state, l.describeOperations()})
	return cmp.Or(err, l.distributeMap(ctx))
}

// observe collects the reports, and only then confirms leadership. Whatever they
// show therefore predates every later leader, whose permits and moves this one
// would otherwise undo as unknown.
func (l *leader) observe(ctx context.Context) error {
	if newest := l.Maps.Current(); newest != nil && newest.Version().ControlEpoch > l.controlEpoch() {
		return fmt.Errorf("%w: its epoch is %d, and the newest is %d", errSuperseded, l.controlEpoch(), newest.Version().ControlEpoch)
	}
	l.reports = status.CollectReports(ctx, l.Pool, l.routingMap)
	l.cells = status.ObserveCells(l.routingMap, l.reports)
	l.disputingCells = findDisputingCells(l.cells)
	l.failures.update(l.cells, l.reports, newReservations(l.state.Operations...))
	return l.confirm(ctx)
}

func runReconcilers(ctx context.Context, l *leader) (err error) {
	l.obstacles = map[string][]string{}
	for _, reconcile := range reconcilers {
		if err = errors.Join(err, reconcile(ctx, l)); errors.Is(err, errNotLeading) {
			break
		}
	}
	return err
}

func (l *leader) controlEpoch() uint64 { return l.routingMap.Version().ControlEpoch }

func (l *leader) isPaused() bool { return l.state.Automation.GetPaused() }

// findCell returns nil for a cell that was not in the map at the last observation.
func (l *leader) findCell(id routing.CellID) *status.Cell {
	index, found := slices.BinarySearchFunc(l.cells, id, func(cell *status.Cell, id routing.CellID) int { return cmp.Compare(cell.ID, id) })
	if !found {
		return nil
	}
	return l.cells[index]
}

// findDataCell returns the cell that a request names.
func (l *leader) findDataCell(name string) (*status.Cell, error) {
	if id, err := routing.ParseCellID(name); err == nil && id != routing.ControlCell && l.findCell(id) != nil {
		return l.findCell(id), nil
	}
	return nil, grpcstatus.Errorf(codes.NotFound, "the region has no data cell %q", name)
}
