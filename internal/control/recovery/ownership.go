package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

const (
	// maxConcurrentInspections is low, because a node inspects one replica at a time.
	maxConcurrentInspections = 8
	ownershipTimeout         = 5 * time.Second
)

// correctOwnership sets the ownership with which the incarnation starts, and describes it in Summary.
func (p *Restart) correctOwnership(ctx context.Context) (err error) {
	r, survivor := p.region, p.state.ReplicaState
	if p.state.serving != nil {
		if p.ownership, err = ownership.Revert(p.state.serving, survivor.State); err != nil {
			return newRefusal("%v: read its buckets with 'cellindex cell export-archive'", err)
		}
		return nil
	}
	evidence, err := r.collectEvidence(ctx, survivor.Cell)
	if err != nil {
		return err
	}
	survivor.IsFenced = p.mayHaveSuccessor()
	p.ownership, err = ownership.Recover(survivor, evidence)
	if refusal, ok := errors.AsType[*ownership.UnreachableCellError](err); ok {
		unreachable, _ := r.Map.Cell(refusal.Unreachable)
		return newRefusal("%v: first start %s, with empty data directories if their disks are lost",
			refusal, strings.Join(sortAndCompact(unreachable.Nodes), ", "))
	}
	if err != nil {
		return err
	}
	p.Summary.Spans = p.ownership.Spans
	isRecovered := func(id routing.CellID) bool { return r.Fences.GetIncarnation(id) != 0 }
	p.undatedCopies, err = p.ownership.ListUndatedCopies(survivor, evidence, isRecovered)
	return errors.Join(err, r.addMovedBuckets(ctx, p.Summary, evidence.Serving))
}

// collectEvidence describes every data cell but recovered.
func (r Region) collectEvidence(ctx context.Context, recovered routing.CellID) (ownership.Evidence, error) {
	evidence, err := r.describeCells(ctx, recovered, r.listPossibleHosts)
	evidence.Routes = slices.Collect(r.Map.Routes())
	for i, reported := range evidence.Serving {
		if err == nil && r.hasMoveWith(reported, recovered) {
			evidence.Serving[i], err = r.fetchFinalOwnership(ctx, reported.Cell)
		}
	}
	return evidence, err
}

// CollectDisputeEvidence returns what the nodes that have reported show of the data cells.
// It calls no other node, so that a cell which is down delays no dispute.
func (r Region) CollectDisputeEvidence(ctx context.Context) (ownership.Evidence, error) {
	return r.describeCells(ctx, routing.ControlCell, r.listReportingHosts)
}

func (r Region) listReportingHosts(view *status.CellView) []routing.Node {
	return slices.DeleteFunc(r.Map.Nodes(), func(node routing.Node) bool { return view.Replicas[node.Name] == nil })
}

func (r Region) listPossibleHosts(view *status.CellView) []routing.Node {
	return slices.DeleteFunc(r.Map.Nodes(), func(node routing.Node) bool {
		return view.Replicas[node.Name] == nil && !slices.Contains(r.Map.CellNodes(view.ID), node)
	})
}

// describeCells covers the data cells but excluded. It inspects those without a leader on the nodes of listHosts.
func (r Region) describeCells(
	ctx context.Context, excluded routing.CellID, listHosts func(*status.CellView) []routing.Node,
) (evidence ownership.Evidence, _ error) {
	var stopped []*status.CellView
	for _, view := range r.Cells {
		if view.ID == excluded || view.ID == routing.ControlCell {
			continue
		}
		switch state, err := view.ParseOwnership(); {
		case err != nil:
			return evidence, err
		case state == nil:
			stopped = append(stopped, view)
		default:
			evidence.Serving = append(evidence.Serving, state)
		}
	}
	evidence.Stopped = make([]ownership.ReplicaState, len(stopped))
	isUnreachable := make([]bool, len(stopped))
	var inspections errgroup.Group
	inspections.SetLimit(maxConcurrentInspections)
	for i, other := range stopped {
		inspections.Go(func() error {
			evidence.Stopped[i], isUnreachable[i] = r.readStoppedCell(ctx, other.ID, listHosts(other))
			return ctx.Err()
		})
	}
	err := inspections.Wait()
	for i, other := range stopped {
		if isUnreachable[i] {
			evidence.Unreachable = append(evidence.Unreachable, other.ID)
		}
	}
	return evidence, err
}

// hasMoveWith reports whether reported or the routing map shows a move between its cell and recovered.
func (r Region) hasMoveWith(reported *ownership.State, recovered routing.CellID) bool {
	isBetweenCells := func(source, destination routing.CellID) bool {
		return (source == reported.Cell && destination == recovered) ||
			(source == recovered && destination == reported.Cell)
	}
	for route := range r.Map.Routes() {
		if isBetweenCells(route.Cell, route.MoveDestination) {
			return true
		}
	}
	return slices.ContainsFunc(reported.ListMoves(), func(move ownership.Move) bool {
		return isBetweenCells(move.Source, move.Destination)
	})
}

// fetchFinalOwnership returns a state of cell id whose copies stay until the recovered cell has
// answered. A report can show a copy that the end of a move is about to delete.
func (r Region) fetchFinalOwnership(ctx context.Context, id routing.CellID) (*ownership.State, error) {
	ctx, cancel := context.WithTimeout(ctx, ownershipTimeout)
	defer cancel()
	request := &peerpb.GetOwnershipRequest{Cell: uint32(id), ForRecovery: true}
	message, err := peer.CallLeader(ctx, peer.NewCaller(r.Pool), peer.TargetIn(r.Map, id),
		func(ctx context.Context, connection *grpc.ClientConn) (*peerpb.Ownership, error) {
			return peerpb.NewTransferServiceClient(connection).GetOwnership(ctx, request)
		})
	if err != nil {
		return nil, newRefusal("%s has a move with the cell, and did not answer; repeat the command: %v", id, err)
	}
	return ownership.ParseState(message)
}

// readStoppedCell returns the state of the most complete replica, or an empty one. isUnreachable
// means that it has read no replica of the latest incarnation, and that one can still return.
func (r Region) readStoppedCell(
	ctx context.Context, id routing.CellID, nodes []routing.Node,
) (_ ownership.ReplicaState, isUnreachable bool) {
	inventory := r.inspectNodes(ctx, id, nodes)
	if source, found := inventory.findMostCompleteCopy(""); found {
		if state, err := source.parseState(id); err == nil {
			state.IsFenced = uint64(state.Incarnation) < inventory.getLastUsedFence()
			return state, state.IsFenced && inventory.canReplicaReturn()
		}
	}
	return newEmptyState(id), inventory.canReplicaReturn()
}

func (c replicaCopy) parseState(expected routing.CellID) (ownership.ReplicaState, error) {
	state, err := cell.ParseReplicaState(c.State, ownership.Incarnation(c.Manifest.Cell.Incarnation))
	if err == nil && state.Cell != expected {
		err = fmt.Errorf("its cell ID is %d, expected %d", uint32(state.Cell), uint32(expected))
	}
	if err != nil {
		return state, fmt.Errorf("read the ownership of %s on %s: %w", expected, c.node.Name, err)
	}
	return state, nil
}

func newEmptyState(id routing.CellID) ownership.ReplicaState {
	return ownership.ReplicaState{State: ownership.NewState(id)}
}
