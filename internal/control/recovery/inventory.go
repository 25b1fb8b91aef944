package recovery

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

const (
	// inspectionTimeout allows for opening the log and store of a suspect replica.
	inspectionTimeout = 10 * time.Second
	// reconnectTimeout exceeds the longest backoff of a transport.Pool.
	reconnectTimeout  = time.Second
	startPollInterval = 50 * time.Millisecond
)

// cellInventory is what the reachable nodes hold of one cell.
type cellInventory struct {
	cell routing.CellID
	// mappedNodes host the cell according to the routing map.
	mappedNodes    []string
	reachableNodes map[string]routing.Node
	// protocolVersions has that of each reachable node.
	protocolVersions map[string]uint32
	// copies is sorted by node and sequence.
	copies []replicaCopy
	// fence is the latest that a recovery had proposed before the inspection, or nil. copies can lack its incarnation.
	fence *peerpb.Fence
	// mayBeServing is set if the replicas are to be archived and inspected again, so their logs may grow.
	mayBeServing bool
}

func (s cellInventory) isFenced(incarnation uint64) bool {
	return incarnation < s.fence.GetIncarnation()
}

// getLastUsedFence returns the highest fence whose incarnation can have run, or 0.
func (s cellInventory) getLastUsedFence() uint64 {
	if s.fence != nil && s.fence.LastUsedIncarnation != nil {
		return *s.fence.LastUsedIncarnation
	}
	return s.fence.GetIncarnation()
}

func (s cellInventory) listReachableNodes() []routing.Node {
	return slices.Collect(maps.Values(s.reachableNodes))
}

// replicaCopy is one replica directory on a reachable node.
type replicaCopy struct {
	*peerpb.ReplicaInspection
	node routing.Node
	// termStarts are those with which it was inspected.
	termStarts []*peerpb.TermStart
}

// canBecomeReadable is true of a replica that is starting or quarantined.
func (c replicaCopy) canBecomeReadable() bool {
	return c.OpenError != "" && c.Manifest.Suspicion == nil
}

// canReplicaReturn reports whether a mapped node can have a replica that is not in copies.
func (s cellInventory) canReplicaReturn() bool {
	return slices.ContainsFunc(s.copies, replicaCopy.canBecomeReadable) ||
		slices.ContainsFunc(s.mappedNodes, func(node string) bool {
			_, isReachable := s.reachableNodes[node]
			return !isReachable
		})
}

// inspectRegion asks every node, because the map may not list the cell's latest members.
func (r Region) inspectRegion(ctx context.Context, cell routing.CellID) cellInventory {
	return r.inspectNodes(ctx, cell, r.Map.Nodes())
}

func (r Region) inspectNodes(ctx context.Context, cell routing.CellID, nodes []routing.Node) cellInventory {
	return r.inspectDirectories(ctx, cell, nodes, peerpb.HostServiceClient.InspectReplicas)
}

type inspectMethod func(
	peerpb.HostServiceClient, context.Context, *peerpb.HostTarget, ...grpc.CallOption,
) (*peerpb.InspectReplicasResponse, error)

// callInspectors returns the responses by node name.
func (r Region) callInspectors(
	ctx context.Context, cell routing.CellID, nodes []routing.Node, inspect inspectMethod,
	termStarts []*peerpb.TermStart,
) map[string]*peerpb.InspectReplicasResponse {
	return peer.CallAll(
		ctx,
		r.Pool,
		nodes,
		inspectionTimeout,
		func(
			ctx context.Context,
			node routing.Node,
			connection *grpc.ClientConn,
		) (*peerpb.InspectReplicasResponse, error) {
			waitUntilConnected(ctx, connection)
			target := r.newTarget(node, cell)
			target.TermStarts = termStarts
			return inspect(peerpb.NewHostServiceClient(connection), ctx, target)
		},
	)
}

// inspectDirectories omits the log entries of which any of nodes knows that a later term has discarded them.
func (r Region) inspectDirectories(
	ctx context.Context, cell routing.CellID, nodes []routing.Node, inspect inspectMethod,
) cellInventory {
	fence := r.Fences.GetFence(cell)
	inspections := r.callInspectors(ctx, cell, nodes, inspect, nil)
	termStarts := mergeTermStarts(inspections)
	affectedNodes := slices.DeleteFunc(slices.Clone(nodes), func(node routing.Node) bool {
		return !hasDiscardedEntries(inspections[node.Name], termStarts)
	})
	shortened := r.callInspectors(ctx, cell, affectedNodes, inspect, termStarts)
	mapped, _ := r.Map.Cell(cell)
	result := cellInventory{
		cell: cell, mappedNodes: mapped.Nodes, reachableNodes: map[string]routing.Node{}, fence: fence,
		protocolVersions: map[string]uint32{},
	}
	for _, node := range nodes {
		response, usedStarts := inspections[node.Name], []*peerpb.TermStart(nil)
		if slices.Contains(affectedNodes, node) {
			response, usedStarts = shortened[node.Name], termStarts
		}
		if response != nil {
			result.reachableNodes[node.Name], result.protocolVersions[node.Name] = node, response.ProtocolVersion
			for _, inspection := range response.Replicas {
				result.copies = append(result.copies, replicaCopy{inspection, node, usedStarts})
			}
		}
	}
	return result
}

func mergeTermStarts(inspections map[string]*peerpb.InspectReplicasResponse) (termStarts []*peerpb.TermStart) {
	for _, response := range inspections {
		termStarts = append(termStarts, response.TermStarts...)
	}
	return termStarts
}

// ListTermStarts returns those that a recovery of cell would use. Like a recovery, it needs most nodes.
func (r Region) ListTermStarts(ctx context.Context, cell routing.CellID) ([]*peerpb.TermStart, error) {
	inspections := r.callInspectors(ctx, cell, r.Map.Nodes(), peerpb.HostServiceClient.InspectReplicas, nil)
	if 2*len(inspections) <= r.Map.NodeCount() {
		return nil, newRefusal("%d of %d nodes are reachable, expected more than half",
			len(inspections), r.Map.NodeCount())
	}
	return mergeTermStarts(inspections), nil
}

func hasDiscardedEntries(response *peerpb.InspectReplicasResponse, termStarts []*peerpb.TermStart) bool {
	for _, inspected := range response.GetReplicas() {
		for _, start := range termStarts {
			if inspected.Manifest.GetCell().GetIncarnation() == start.Incarnation &&
				inspected.LastTerm < start.Term && inspected.LastIndex >= start.FirstIndex {
				return true
			}
		}
	}
	return false
}

// waitUntilStarted keeps a cell that was just recovered from counting as unreachable in the recovery
// of the next one. It waits at most inspectionTimeout.
func (r Region) waitUntilStarted(ctx context.Context, cell routing.CellID, node routing.Node) {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	for concurrent.Sleep(ctx, startPollInterval) {
		if !slices.ContainsFunc(r.inspectNodes(ctx, cell, []routing.Node{node}).copies, replicaCopy.canBecomeReadable) {
			return
		}
	}
}

// waitUntilConnected keeps a node that has just restarted from counting as unreachable.
func waitUntilConnected(ctx context.Context, connection *grpc.ClientConn) {
	ctx, cancel := context.WithTimeout(ctx, reconnectTimeout)
	defer cancel()
	connection.WaitForStateChange(ctx, connectivity.TransientFailure)
}

func (r Region) newTarget(node routing.Node, cell routing.CellID) *peerpb.HostTarget {
	return &peerpb.HostTarget{RegionId: r.Map.RegionID(), Node: node.Name, CellId: uint32(cell)}
}
