package control

import (
	"context"
	"fmt"
	"slices"

	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// settleOperation precedes the cancellation of a running split or merge. It ends the entry that a cell
// can be preparing, and records the steps that have committed, so that the result of the command is final.
func (p *partitioner) settleOperation(ctx context.Context, operation *cellindexv1.Operation) error {
	if next, _ := p.findNextStep(operation); next == entryStep {
		if err := p.stopEntries(ctx, operation); err != nil {
			return err
		}
		if err := runSteps(ctx, p.refreshObservation, p.recordOwners); err != nil {
			return err
		}
	}
	return p.recordProgress(ctx, operation, nil)
}

func (p *partitioner) stopEntries(ctx context.Context, operation *cellindexv1.Operation) error {
	key := p.getBoundary(operation).Key
	var boundaries []string
	var owners []routing.CellID
	for _, boundary := range p.listBoundaries(operation) {
		boundaries, owners = append(boundaries, boundary.ObjectKey), append(owners, p.routingMap.Lookup(boundary).Cell)
	}
	for _, id := range slices.Compact(owners) {
		owner := p.findCell(id)
		request := &peerpb.StopBoundaryChangeRequest{Cell: uint32(id), RoutingKey: key[:], Boundaries: boundaries}
		stop := func(
			ctx context.Context, owner peerpb.TransferServiceClient,
		) (*peerpb.StopBoundaryChangeResponse, error) {
			return owner.StopBoundaryChange(ctx, request)
		}
		_, err := p.changeCell(ctx, newFenceOrder(owner))
		if err == nil {
			_, err = callDataCell(ctx, p.region, id, stop)
		}
		// A cell can only seem to be down, during a transfer. If it is, its task has ended with the leader's term.
		if err != nil && owner.Status.Serving {
			return newRefusal(fmt.Sprintf("%s has not confirmed that its step of %s has stopped (%s): "+
				"repeat the command once the cell serves and runs this release",
				id, operation.Id, grpcstatus.Convert(err).Message()), nil)
		}
	}
	return nil
}
