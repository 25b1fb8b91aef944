package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// maxProposalCount bounds peerpb.Fence.Proposals.
const maxProposalCount = 8

// OutdatedPlanError reports that the cell has changed between its inspection and its fence. That fence has stopped
// the changes, so a repetition can succeed.
type OutdatedPlanError struct{ message string }

func (e *OutdatedPlanError) Error() string { return e.message }

// GRPCStatus has the code Aborted.
func (e *OutdatedPlanError) GRPCStatus() *grpcstatus.Status {
	return grpcstatus.New(codes.Aborted, e.message)
}

// mayHaveSuccessor reports whether a later incarnation than that of the source can have run.
func (p *Restart) mayHaveSuccessor() bool {
	return p.state.Incarnation != 0 && uint64(p.state.Incarnation) < p.inventory.getLastUsedFence()
}

// abandonFence records that the incarnation never runs, and returns cause. Most nodes must have stored the fence for
// p, so that no other command starts that incarnation, and an inspection since then must have found no later one.
func (p *Restart) abandonFence(ctx context.Context, cause error) error {
	r, s := p.region, p.inventory
	r.Fences.Abandon(ctx, r.Pool, r.Map.RegionID(), s.listReachableNodes(), s.cell, p.Summary.Incarnation,
		s.getLastUsedFence())
	return cause
}

// Fence checks the confirmation, and stores the incarnation as the cell's fence on most nodes.
// Its success shows that the fence has stopped no state that the plan lacks.
func (p *Restart) Fence(ctx context.Context) error {
	if err := p.CheckConfirmation(); err != nil {
		return err
	}
	r, s, id, incarnation := p.region, p.inventory, p.inventory.cell, p.Summary.Incarnation
	p.wallClock = peer.CorrectClock(ctx, r.Pool, r.Map.RegionID(), s.listReachableNodes(), r.WallClock)
	earlier := s.fence.GetProposals()
	p.proposals = append(slices.Clone(earlier[max(len(earlier)+1-maxProposalCount, 0):]), &peerpb.FenceProposal{
		PreviousIncarnation: s.findPreviousIncarnation(p.state), Incarnation: incarnation,
		Time: p.wallClock().UnixNano(),
	})
	// The checks before the fence leave the result of a concurrent recovery running.
	if err := r.checkUnchanged(ctx, s); err != nil {
		return err
	}
	if actual := r.Fences.GetIncarnation(id); actual != s.fence.GetIncarnation() {
		return grpcstatus.Errorf(codes.Aborted, "the fence of %s is %d, expected %d: "+
			"repeat the command, unless another recovery has succeeded", id, actual, s.fence.GetIncarnation())
	}
	claims := p.ownership.State.ListUnroutedClaims(r.Map.Routes(), r.Fences.GetKnownClaims(id))
	proposed := &peerpb.Fence{CellId: uint32(id), Incarnation: incarnation, Proposals: p.proposals}
	mapVersions := r.Fences.Raise(ctx, r.Pool, r.Map.RegionID(), s.listReachableNodes(), proposed, claims...)
	if 2*len(mapVersions) <= r.Map.NodeCount() {
		return grpcstatus.Errorf(codes.Aborted,
			"%d of %d nodes have stored incarnation %d of %s for this command, expected more than half: repeat it",
			len(mapVersions), r.Map.NodeCount(), incarnation, id)
	}
	err := r.checkUnchanged(ctx, s)
	if _, isOutdated := errors.AsType[*OutdatedPlanError](err); err != nil && !isOutdated {
		return err
	}
	if err = cmp.Or(err, p.checkRoutes(ctx, mapVersions)); err != nil {
		return p.abandonFence(ctx, err)
	}
	return nil
}

// checkUnchanged inspects the nodes of planned again.
func (r Region) checkUnchanged(ctx context.Context, planned cellInventory) error {
	current := r.inspectNodes(ctx, planned.cell, planned.listReachableNodes())
	for node := range planned.reachableNodes {
		if _, isReachable := current.reachableNodes[node]; !isReachable {
			return grpcstatus.Errorf(codes.Aborted,
				"%s has become unreachable during the recovery of %s: repeat the command", node, planned.cell)
		}
	}
	newest := planned.findNewestDescriptor()
	for _, c := range current.copies {
		if incarnation := c.Manifest.Cell.GetIncarnation(); incarnation > newest.GetIncarnation() {
			return grpcstatus.Errorf(codes.Aborted, "%s has reached incarnation %d of %s since it was inspected: "+
				"repeat the command, unless the cell serves", c.node.Name, incarnation, planned.cell)
		}
	}
	if index := slices.IndexFunc(current.copies, planned.lacksWritesOf); index >= 0 {
		return &OutdatedPlanError{fmt.Sprintf("%s has reached index %d of %s since it was inspected: "+
			"run 'cellindex cell recover' for it, unless the cell serves",
			current.copies[index].node.Name, current.copies[index].LastIndex, planned.cell)}
	}
	return nil
}

// lacksWritesOf reports whether a plan that is based on s does not account for the writes of c.
func (s cellInventory) lacksWritesOf(c replicaCopy) bool {
	latest, found := s.findMostCompleteCopy("")
	return !s.mayBeServing && c.LastIndex > 0 && (!found || compareCompleteness(c, latest) > 0)
}

// checkRoutes takes the map version that each node had when it stored the fence.
func (p *Restart) checkRoutes(ctx context.Context, mapVersions map[string]routing.Version) error {
	r, id := p.region, p.inventory.cell
	// A move starts only if half of the nodes have stored its announcement before the fence.
	holder := slices.MaxFunc(slices.Collect(maps.Keys(mapVersions)), func(a, b string) int {
		return mapVersions[a].Compare(mapVersions[b])
	})
	if mapVersions[holder].Compare(r.Map.Version()) <= 0 {
		return nil
	}
	node, _ := r.Map.Node(holder)
	newest := mapstore.Open(mapstore.Config{})
	if err := newest.RefreshFrom(ctx, r.Pool, node.Address); err != nil {
		return err
	}
	// Likewise, a demotion follows the record of its handover.
	if !slices.Equal(listCellRoutes(newest.Current(), id), listCellRoutes(r.Map, id)) ||
		!readHandovers(newest.Current()).EqualVT(readHandovers(r.Map)) {
		return &OutdatedPlanError{"the routes of the cell have changed during its recovery: repeat the command"}
	}
	return nil
}

func readHandovers(routingMap *routing.Map) *cellindexv1.Handovers {
	return peerpb.ReadSettings(routingMap.ControlBackup()).Retention.GetHandovers()
}

func listCellRoutes(routingMap *routing.Map, id routing.CellID) []routing.Route {
	return slices.DeleteFunc(slices.Collect(routingMap.Routes()), func(route routing.Route) bool {
		return route.Cell != id && route.MoveDestination != id
	})
}
