package replicahost

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/witness"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// A generation reveals only a rollback of a second or more. While a voter lags, its leader therefore
// sends the voters' log marks to nodes outside the cell, and a restarted replica must reach its own.

// markCallTimeout covers the delay with which a connection to a restarted witness is retried.
const markCallTimeout = 500 * time.Millisecond

// markWitnesses is the result of selectMarkWitnesses for routingMap.
type markWitnesses struct {
	routingMap *routing.Map
	nodes      []routing.Node
}

// selectMarkWitnesses returns nil if routingMap is nil. A drained node may be stopped, so another joins it. It
// stays a witness, because it has the earlier marks, and a restarted replica may not know of the drain.
func selectMarkWitnesses(routingMap *routing.Map, cell routing.CellID) []routing.Node {
	if routingMap == nil {
		return nil
	}
	drainedNodes := peerpb.ListDrainedNodes(peerpb.ReadSettings(routingMap.ControlBackup()), routingMap)
	return sortAndCompactNodes(slices.Concat(
		routingMap.NewWitnessSelector(nil).SelectWitnesses(cell),
		routingMap.NewWitnessSelector(drainedNodes).SelectWitnesses(cell)))
}

func (r *hostedReplica) listMarkWitnesses() []routing.Node {
	routingMap, cached := r.host.config.Maps.Current(), r.markWitnesses.Load()
	if cached == nil || cached.routingMap != routingMap {
		cached = &markWitnesses{routingMap, selectMarkWitnesses(routingMap, r.name.Cell)}
		r.markWitnesses.Store(cached)
	}
	return cached.nodes
}

// reportMarks sends marks in the background. A witness that misses them gets those of the next report.
func (r *hostedReplica) reportMarks(marks []*peerpb.LogMark) {
	r.host.goroutines.Go(func() {
		r.exchangeMarks(r.host.ctx, r.listMarkWitnesses(), marks, grpc.WaitForReady(true))
	})
}

// exchangeMarks returns the responses by node name.
func (r *hostedReplica) exchangeMarks(
	ctx context.Context, nodes []routing.Node, marks []*peerpb.LogMark, option grpc.CallOption,
) map[string]*peerpb.ExchangeMarksResponse {
	return peer.CallAll(ctx, r.host.config.Pool, nodes, markCallTimeout,
		func(ctx context.Context, node routing.Node, conn *grpc.ClientConn) (*peerpb.ExchangeMarksResponse, error) {
			request := &peerpb.ExchangeMarksRequest{Target: r.newTarget(node.Name), Marks: marks}
			return peerpb.NewHostServiceClient(conn).ExchangeMarks(ctx, request, option)
		})
}

// checkWitnessedMarks returns ErrLogBehind if a witness has a mark that the log does not reach.
// The restart gate must be closed, so that the log does not grow meanwhile.
func (i *instance) checkWitnessedMarks(runningPeerCount int) error {
	own := i.replica.Status()
	// The witnesses may have changed while this node was down.
	nodes := slices.Concat(i.listMarkWitnesses(), selectMarkWitnesses(i.host.startMap, i.name.Cell))
	isMemberMissing := runningPeerCount+1 < len(own.Cell.GetMembers())
	responses := i.exchangeMarks(i.ctx, sortAndCompactNodes(nodes), nil, grpc.WaitForReady(isMemberMissing))
	for node, response := range responses {
		for _, mark := range response.Marks {
			isOwn := mark.Incarnation == own.Cell.GetIncarnation() && mark.ReplicaId == own.ReplicaId
			// A log of an earlier term can reach the index with entries that were discarded.
			if isOwn && (own.LastIndex < mark.Index || own.LastTerm < mark.Term) {
				return fmt.Errorf("%w: it ends at index %d, but %s has witnessed %d (terms %d and %d)",
					replica.ErrLogBehind, own.LastIndex, node, mark.Index, own.LastTerm, mark.Term)
			}
		}
	}
	return nil
}

// ExchangeMarks implements peerpb.HostServiceServer.
func (h *Host) ExchangeMarks(
	_ context.Context, request *peerpb.ExchangeMarksRequest,
) (*peerpb.ExchangeMarksResponse, error) {
	cell, err := h.checkTarget(request.Target)
	if err != nil {
		return nil, err
	}
	var added []witness.WitnessedMark
	for _, mark := range request.Marks {
		added = append(added, witness.WitnessedMark{Term: mark.Term, LogMark: witness.LogMark{
			Cell: uint64(cell), Incarnation: mark.Incarnation, ReplicaID: mark.ReplicaId, Index: mark.Index,
		}})
	}
	h.config.WitnessedMarks.AddMarks(added)
	response := &peerpb.ExchangeMarksResponse{}
	for _, mark := range h.config.WitnessedMarks.ListMarks(uint64(cell)) {
		response.Marks = append(response.Marks, &peerpb.LogMark{
			Incarnation: mark.Incarnation, ReplicaId: mark.ReplicaID, Index: mark.Index, Term: mark.Term,
		})
	}
	return response, nil
}
