package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/control/backup"
	"github.com/vokara/cellindex/internal/rpc/fence"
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
type step func(context.Context) error

// blockReasons says, by node or cell name, why the last round started no step for it.
type blockReasons map[string][]string

// leader serializes the rounds and commands of one period of leadership. Only its
// own goroutine accesses it and its parts, except for the channels and published.
type leader struct {
	*region
	guard        *guard
	nodeOperator *nodeOperator
	mover        *mover
	replacer     *replacer
	resizer      *resizer
	partitioner  *partitioner
	partitions   *partitionBalancer
	leaders      *leaderBalancer
	buckets      *bucketBalancer
	// backupEndsRecordTime is when recordBackupEnds has last stored them.
	backupEndsRecordTime time.Time
	// loadedEpoch is the control epoch. Any goroutine may read it.
	loadedEpoch uint64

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
	state       *peerpb.ControlState
	operations  *cellindexv1.ListOperationsResponse
	observation backup.Observation
}

func newLeader(config Config, log replicatedLog) *leader {
	region := newRegion(config, log)
	l := &leader{
		region:        region,
		guard:         &guard{region},
		mover:         &mover{region},
		replacer:      newReplacer(region),
		leaders:       newLeaderBalancer(region),
		commands:      make(chan submission),
		registrations: make(chan registration),
		stopped:       make(chan struct{}),
	}
	l.nodeOperator = &nodeOperator{region: region, guard: l.guard, leaders: l.leaders}
	l.resizer = &resizer{region: region, mover: l.mover}
	l.partitioner = &partitioner{region: region, mover: l.mover}
	l.buckets = newBucketBalancer(region, l.mover, l.resizer, l.replacer)
	l.partitions = newPartitionBalancer(l.buckets, l.partitioner)
	return l
}

// runRound runs every reconciler.
func (l *leader) runRound(ctx context.Context) error {
	return runSteps(ctx,
		l.mover.advanceMoves,
		l.recordOwners,
		l.repairSpansAutomatically,
		l.recordCellSettings,
		l.spreadRetention,
		l.recordBackupEnds,
		l.grantReleaseLimits,
		l.fenceCells,
		l.guard.reconcilePermits,
		l.recordNodeRoles,
		l.recordLocations,
		l.replacer.replaceReplicas,
		l.recordMemberships,
		l.nodeOperator.finishNodeOperations,
		l.leaders.evacuateLeaders,
		l.leaders.spreadLeaders,
		l.resizer.resizeCells,
		l.partitions.balancePartitions,
		l.buckets.balanceBuckets,
		l.partitioner.advanceOperations,
	)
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
			err = l.runStep(ctx, l.runRound)
			if err != nil && ctx.Err() == nil {
				l.Logger.Warn("control round failed", "error", err)
			}
			nextRound.Reset(max(minRoundInterval, time.Duration(l.routingMap.NodeCount())*roundIntervalPerNode))
		}
	}
	return err
}

// submitCommand runs command between rounds and on fresh reports.
func (l *leader) submitCommand(ctx context.Context, command step) error {
	call := submission{command, make(chan error)}
	return submitCall(ctx, l, l.commands, call, call.result)
}

// submitCall passes call to the goroutine of l through queue, and waits for the result.
// Once accepted, a call completes even if ctx ends.
func submitCall[Call submission | registration](
	ctx context.Context, l *leader, queue chan<- Call, call Call, result <-chan error,
) error {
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
	if err := l.refreshObservation(ctx); err != nil {
		return err
	}
	err := run(fence.WithControlEpoch(ctx, l.controlEpoch()))
	l.published.Store(&snapshot{l.state, l.describeOperations(), l.observeForBackup()})
	return cmp.Or(err, l.distributeMap(ctx))
}

// runSteps continues after a failed step, unless leadership is lost.
func runSteps(ctx context.Context, steps ...step) (err error) {
	for _, run := range steps {
		err = errors.Join(err, run(ctx))
		if errors.Is(err, errNotLeading) {
			break
		}
	}
	return err
}
