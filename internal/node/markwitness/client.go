// Package markwitness exchanges log marks with nodes outside a cell.
//
// A generation reveals only a rollback of a second or more. While a voter lags, its leader therefore
// sends the voters' log marks to nodes outside the cell, and a restarted replica must reach its own.
package markwitness

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/datadir"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/peer"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// callTimeout covers the delay with which a connection to a restarted witness is retried.
const callTimeout = 500 * time.Millisecond

// Client calls the witnesses of one cell. It is safe for concurrent use.
type Client struct {
	Cell      routing.CellID
	Directory *datadir.Directory
	Maps      *mapstore.Store
	Pool      *transport.Pool
	// StartMap is the routing map with which the process started, or nil.
	StartMap *routing.Map

	cached atomic.Pointer[witnessSelection]
}

// witnessSelection is the result of selectWitnesses for routingMap.
type witnessSelection struct {
	routingMap *routing.Map
	nodes      []routing.Node
}

// selectWitnesses returns nil if routingMap is nil. A drained node may be stopped, so another joins it. It
// stays a witness, because it has the earlier marks, and a restarted replica may not know of the drain.
func selectWitnesses(routingMap *routing.Map, cell routing.CellID) []routing.Node {
	if routingMap == nil {
		return nil
	}
	drainedNodes := peerpb.ListDrainedNodes(peerpb.ReadSettings(routingMap.ControlBackup()), routingMap)
	return routing.SortAndCompactNodes(slices.Concat(
		routingMap.NewWitnessSelector(nil).SelectWitnesses(cell),
		routingMap.NewWitnessSelector(drainedNodes).SelectWitnesses(cell)))
}

func (c *Client) listWitnesses() []routing.Node {
	routingMap, cached := c.Maps.Current(), c.cached.Load()
	if cached == nil || cached.routingMap != routingMap {
		cached = &witnessSelection{routingMap, selectWitnesses(routingMap, c.Cell)}
		c.cached.Store(cached)
	}
	return cached.nodes
}

// ReportMarks sends marks once. A witness that misses them gets those of the next report.
func (c *Client) ReportMarks(ctx context.Context, marks []*peerpb.LogMark) {
	c.exchangeMarks(ctx, c.listWitnesses(), marks, grpc.WaitForReady(true))
}

// exchangeMarks returns the responses by node name.
func (c *Client) exchangeMarks(
	ctx context.Context, nodes []routing.Node, marks []*peerpb.LogMark, option grpc.CallOption,
) map[string]*peerpb.ExchangeMarksResponse {
	return peer.CallAll(ctx, c.Pool, nodes, callTimeout,
		func(ctx context.Context, node routing.Node, conn *grpc.ClientConn) (*peerpb.ExchangeMarksResponse, error) {
			request := &peerpb.ExchangeMarksRequest{Target: c.Directory.NewTarget(node.Name, c.Cell), Marks: marks}
			return peerpb.NewHostServiceClient(conn).ExchangeMarks(ctx, request, option)
		})
}

// CheckMarks returns replica.ErrLogBehind if a witness has a mark that the log of own does not reach.
// The log must not grow meanwhile.
func (c *Client) CheckMarks(ctx context.Context, own *peerpb.ReplicaStatus, runningPeerCount int) error {
	// The witnesses may have changed while this node was down.
	nodes := routing.SortAndCompactNodes(slices.Concat(c.listWitnesses(), selectWitnesses(c.StartMap, c.Cell)))
	isMemberMissing := runningPeerCount+1 < len(own.Cell.GetMembers())
	for node, response := range c.exchangeMarks(ctx, nodes, nil, grpc.WaitForReady(isMemberMissing)) {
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
