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

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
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

// correctOwnership returns the effects that recover the ownership of survivor,
// and describes them in summary.
func (r Region) correctOwnership(
	ctx context.Context,
	survivor ownership.ReplicaState,
	summary *cellindexv1.CellRecoveryPlan,
) (kv.Batch, error) {
	evidence, err := r.collectEvidence(ctx, survivor.Cell)
	if err != nil {
		return nil, err
	}
	recovery, err := ownership.Recover(survivor, evidence)
	if refusal, ok := errors.AsType[*ownership.UnreachableCellError](err); ok {
		unreachable, _ := r.Map.Cell(refusal.Unreachable)
		return nil, newRefusal("%v: first start %s, with empty data directories if their disks are lost",
			refusal, strings.Join(sortAndCompact(unreachable.Nodes), ", "))
	}
	if err != nil {
		return nil, err
	}
	summary.Spans = recovery.Spans
	if err := r.addMovedBuckets(ctx, summary, evidence.Serving); err != nil {
		return nil, err
	}
	return cell.RecoveryEffects(recovery)
}

func (r Region) collectEvidence(ctx context.Context, recovered routing.CellID) (ownership.Evidence, error) {
	evidence := ownership.Evidence{Routes: slices.Collect(r.Map.Routes())}
	var stopped []*status.CellView
	for _, other := range r.Cells {
		if other.ID == recovered || other.ID == routing.ControlCell {
			continue
		}
		state, err := other.ParseOwnership()
		if err == nil && state != nil && r.hasMoveWith(state, recovered) {
			state, err = r.fetchFinalOwnership(ctx, other.ID)
		}
		switch {
		case err != nil:
			return evidence, err
		case state == nil:
			stopped = append(stopped, other)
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
			evidence.Stopped[i], isUnreachable[i] = r.readStoppedCell(ctx, other)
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
	ctx context.Context,
	stopped *status.CellView,
) (_ ownership.ReplicaState, isUnreachable bool) {
	nodes := slices.DeleteFunc(r.Map.Nodes(), func(node routing.Node) bool {
		return stopped.Replicas[node.Name] == nil && !slices.Contains(r.Map.CellNodes(stopped.ID), node)
	})
	inventory := r.inspectNodes(ctx, stopped.ID, nodes)
	if source, found := inventory.findMostCompleteCopy(""); found {
		if state, err := source.parseState(stopped.ID); err == nil {
			state.IsFenced = inventory.isFenced(source)
			return state, state.IsFenced && inventory.canReplicaReturn()
		}
	}
	return newEmptyState(stopped.ID), inventory.canReplicaReturn()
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
