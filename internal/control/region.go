package control

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/capacity"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// region is what the parts of a leader share: the replicated intent, the latest
// observation, and the connections to the cells.
type region struct {
	Config
	store
	observation
	failures failureDetector
	costs    capacity.Model
	caller   *peer.Caller
	// partitionWaitTimes has, by ID, when a split or merge without an advancing move last met an obstacle.
	partitionWaitTimes map[string]time.Time
	// backedUpMap is the last routing map that backup.MapBackup has stored during this leadership, or nil.
	backedUpMap atomic.Pointer[routing.Map]
}

func newRegion(config Config, log replicatedLog) *region {
	return &region{
		Config: config, store: store{log: log}, caller: peer.NewCaller(config.Pool),
		partitionWaitTimes: map[string]time.Time{},
	}
}

// refreshObservation collects the reports, and only then confirms leadership. Whatever they
// show therefore predates every later leader, whose permits and moves this one
// would otherwise undo as unknown.
func (r *region) refreshObservation(ctx context.Context) error {
	reports := status.CollectReports(ctx, r.Pool, r.routingMap)
	unknownNodes := reports.ApplyFences(ctx, r.Pool, r.routingMap, r.Fences)
	newestEpoch := r.Fences.GetIncarnation(routing.ControlCell)
	if newest := r.Maps.Current(); newest != nil {
		newestEpoch = max(newestEpoch, newest.Version().ControlEpoch)
	}
	for _, report := range reports {
		newestEpoch = max(newestEpoch, report.RoutingMapVersion.GetControlEpoch())
	}
	if newestEpoch > r.controlEpoch() {
		return fmt.Errorf("%w: its epoch is %d, and the newest is %d", errSuperseded, r.controlEpoch(), newestEpoch)
	}
	r.observation = newObservation(r.routingMap, reports)
	r.mapQuorumErr = checkMapQuorum(r.routingMap, reports, unknownNodes)
	r.failures.update(r.routingMap, r.cells, r.reports, r.listReservations())
	r.costs.Update(r.listDataCells(), r.reports, time.Now())
	return r.confirmLeadership(ctx)
}

// countReplicas counts the cells that have or can gain a member on each of the sorted nodes.
func (r *region) countReplicas(nodes []string) (replicaCount uint32) {
	for _, cell := range r.cells {
		for _, node := range cell.ListPossibleNodes() {
			if containsSorted(nodes, node) {
				replicaCount++
			}
		}
	}
	return replicaCount
}

// canMoveSpans reports whether automation may start a move into or out of cell.
func (r *region) canMoveSpans(cell *status.CellView) bool {
	if cell == nil || !cell.Status.Serving || hasMoves(cell) || r.disputingCells[cell.ID] {
		return false
	}
	return !slices.ContainsFunc(r.state.Moves, func(move *cellindexv1.Move) bool { return isMovingSpanOf(move, cell) })
}

func isMovingSpanOf(move *cellindexv1.Move, cell *status.CellView) bool {
	return isMoveRunning(move) && (move.Source == cell.Status.Id || move.Destination == cell.Status.Id)
}
