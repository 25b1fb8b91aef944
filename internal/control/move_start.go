package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/move"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/control/balancer"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// moveSpaceFactor allows for the compactions of the copied data.
const moveSpaceFactor = 1.25

// startMove completes and announces a move. The caller sets Span and Reason, and
// optionally Account, Bucket, Destination and BytesPerSecond.
func (m *mover) startMove(ctx context.Context, move *cellindexv1.Move) error {
	order, err := m.planMove(move.Span)
	if err != nil {
		return err
	}
	size, err := m.measureSpan(ctx, order.Source, order.Span)
	if err != nil {
		return err
	}
	// The partitions of a deleted bucket still move, so that they can be merged.
	if move.Bucket != "" && size.BucketCount == 0 && !order.Span.IsPartial() {
		return newNoSuchBucketError(move.Account, move.Bucket)
	}
	if order.Destination, err = m.chooseDestination(move.Destination, order.Source, size.DiskBytes); err != nil {
		return err
	}
	move.Id, move.State, move.StartTime = order.ID, cellindexv1.Move_ANNOUNCING, timestamppb.Now()
	move.Source, move.Destination, move.Epoch = order.Source.String(), order.Destination.String(), uint64(order.Epoch)
	move.RecordCount, move.DiskBytes = size.RecordCount, size.DiskBytes
	m.Logger.Info("starting move", "move", order, "reason", move.Reason)
	return m.updateState(ctx, func(state *peerpb.ControlState, change *routing.Change) {
		state.Moves, change.SetRoutes = append(state.Moves, move), m.listMoveRoutes(order, move.State)
	})
}

// measureSpan fails unless cell owns all of span.
func (r *region) measureSpan(ctx context.Context, cell routing.CellID, span routing.Span) (*peerpb.SpanSize, error) {
	sendRequest := func(ctx context.Context, source peerpb.TransferServiceClient) (*peerpb.SpanSize, error) {
		return source.MeasureSpan(ctx, ownership.Move{Span: span, Source: cell}.Proto())
	}
	return callDataCell(ctx, r, cell, sendRequest)
}

func newNoSuchBucketError(account, bucket string) error {
	return grpcstatus.Errorf(codes.NotFound, "account %q has no bucket %q", account, bucket)
}

func newMoveID() string { return "move-" + strings.ToLower(rand.Text()[:10]) }

// planMove returns the move of a span, without a destination.
func (m *mover) planMove(message *cellindexv1.Span) (ownership.Move, error) {
	span, err := routing.ParseSpan(message)
	if err != nil {
		return ownership.Move{}, err
	}
	if running := findRunningMove(m.state.Moves, span); running != nil {
		return ownership.Move{}, newRefusal(
			fmt.Sprintf("%s to %s must finish first", running.Id, running.Destination), nil,
		)
	}
	order := ownership.Move{ID: newMoveID(), Span: span, Source: m.routingMap.Lookup(span.Start()).Cell}
	for route := range m.routingMap.RoutesIn(span) {
		order.Epoch = max(order.Epoch, route.Epoch+1)
	}
	if !m.findCell(order.Source).Status.Serving {
		return ownership.Move{}, newRefusal(fmt.Sprintf("the source, %s, is not serving", order.Source), nil)
	}
	return order, nil
}

// chooseDestination checks the requested cell or, if name is empty, returns the
// least used cell that passes the check. It prefers healthy cells, for which a move need not wait.
func (m *mover) chooseDestination(name string, source routing.CellID, diskBytes uint64) (routing.CellID, error) {
	if name != "" {
		destination, err := m.findDataCell(name)
		if err != nil {
			return 0, err
		}
		if destination.ID == source {
			return 0, grpcstatus.Errorf(codes.AlreadyExists, "the bucket is already in %s", source)
		}
		return destination.ID, m.checkDestination(destination, source, diskBytes)
	}
	candidates := slices.DeleteFunc(
		slices.Clone(m.cells[1:]), func(cell *status.CellView) bool { return cell.ID == source },
	)
	slices.SortStableFunc(candidates, func(a, b *status.CellView) int {
		return cmp.Or(
			a.CountLackingVoters()-b.CountLackingVoters(), cmp.Compare(m.estimateUsage(a), m.estimateUsage(b)),
		)
	})
	var firstRefusal error
	for _, candidate := range candidates {
		refusal := m.checkDestination(candidate, source, diskBytes)
		if refusal == nil {
			return candidate.ID, nil
		}
		firstRefusal = cmp.Or(firstRefusal, refusal)
	}
	return 0, cmp.Or(firstRefusal, newRefusal("the region has no other data cell", nil))
}

// estimateUsage adds a cell's load and its future size, as fractions of their limits.
func (m *mover) estimateUsage(cell *status.CellView) float64 {
	described := describeUsage(m.region, cell)
	for _, move := range m.state.Moves {
		if isMoveRunning(move) && move.Destination == cell.Status.Id {
			described.Usage[balancer.Records] += float64(move.RecordCount)
		}
	}
	return described.SumFractions()
}

func (m *mover) checkDestination(cell *status.CellView, source routing.CellID, diskBytes uint64) error {
	if !cell.Status.Serving {
		return newRefusal(fmt.Sprintf("the destination, %s, is not serving", cell.ID), nil)
	}
	if node := cell.FindVoterWithoutData(); node != "" {
		return newRefusal(fmt.Sprintf("the destination, %s, must first rebuild its replica on %s", cell.ID, node), nil)
	}
	if err := m.checkMoveFormats(source, cell.ID); err != nil {
		return newRefusal(err.Error(), nil)
	}
	if removal := m.findRemoval(cell.ID); removal != nil {
		return newRefusal(fmt.Sprintf("%s is removing %s", removal.Id, cell.ID), nil)
	}
	for _, node := range cell.Status.Voters {
		disk := m.reports[node].GetDisk()
		freeBytes := disk.GetAvailableBytes() - min(disk.GetAvailableBytes(), disk.GetReserveBytes())
		requiredBytes := uint64(float64(diskBytes+m.sumIncomingBytes(node)) * moveSpaceFactor)
		if disk.GetFull() || (disk.GetTotalBytes() > 0 && freeBytes < requiredBytes) {
			return newRefusal(fmt.Sprintf("the move does not fit in %s: %s has %s free above its reserve, and needs %s",
				cell.ID, node, humanize.IBytes(freeBytes), humanize.IBytes(requiredBytes)), nil)
		}
	}
	return nil
}

// findRemoval returns the running operation that removes cell, or nil.
func (r *region) findRemoval(cell routing.CellID) *cellindexv1.Operation {
	for _, operation := range r.state.Operations {
		if isRunning(operation) && operation.Kind == cellindexv1.Operation_REMOVE_CELLS &&
			slices.Contains(operation.Cells, cell.String()) {
			return operation
		}
	}
	return nil
}

// checkMoveFormats refuses a move that some leader of source would cancel.
func (m *mover) checkMoveFormats(source, destination routing.CellID) (err error) {
	for _, sender := range m.routingMap.CellNodes(source) {
		for _, receiver := range m.routingMap.CellNodes(destination) {
			if report := m.reports[sender.Name]; report != nil {
				err = cmp.Or(err, move.CheckFormat(report.ProtocolVersion, m.reports[receiver.Name]))
			}
		}
	}
	return err
}

// sumIncomingBytes returns the size of the running moves to the cells of node.
func (m *mover) sumIncomingBytes(node string) (totalBytes uint64) {
	for _, move := range m.state.Moves {
		destination, _ := routing.ParseCellID(move.Destination)
		if cell, _ := m.routingMap.Cell(destination); isMoveRunning(move) && slices.Contains(cell.Nodes, node) {
			totalBytes += move.DiskBytes
		}
	}
	return totalBytes
}

// callDataCell runs call against the leader of cell id.
func callDataCell[Response any](
	ctx context.Context, r *region, id routing.CellID,
	call func(context.Context, peerpb.TransferServiceClient) (*Response, error),
) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	return peer.CallLeader(ctx, r.caller, r.findTarget(r.findCell(id)),
		func(ctx context.Context, connection *grpc.ClientConn) (*Response, error) {
			return call(ctx, peerpb.NewTransferServiceClient(connection))
		},
	)
}
