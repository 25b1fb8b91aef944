package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// checkLoss refuses plan unless most of the region has answered s, and none of those nodes can see
// that the old majority still runs. It lists the unreachable nodes in plan, for the caller's own check.
func (r Region) checkLoss(ctx context.Context, s cellInventory, plan *cellindexv1.CellRecoveryPlan) error {
	if 2*len(s.reachableNodes) <= r.Map.NodeCount() {
		return newRefusal("%d of %d nodes are reachable, expected more than half, so %s may still serve: "+
			"use an endpoint that reaches them, or start destroyed nodes with empty data directories",
			len(s.reachableNodes), r.Map.NodeCount(), s.cell)
	}
	for _, replica := range plan.Replicas {
		if node, found := r.Map.Node(replica.Node); found && replica.Condition == conditionUnreachable {
			plan.UnreachableNodes = append(plan.UnreachableNodes, node.Proto())
		}
	}
	if len(plan.UnreachableNodes) > 0 {
		responses, err := r.QueryObservers(ctx, s.listReachableNodes(), plan.UnreachableNodes)
		for observer, response := range responses {
			if response.Objection != "" {
				return newRefusal("%s reports that %s: restore the node, or stop it", observer, response.Objection)
			}
		}
		if err != nil {
			return err
		}
	}
	if s.mayBeServing {
		return nil
	}
	return r.checkLeaderless(ctx, s)
}

// CheckStoppedNodes fails unless stopped includes every node of unreachable. A node that is cut off from all others
// looks like a destroyed one. Even one can be a majority: as the only voter of an incarnation, or together
// with members that have joined behind the partition.
func CheckStoppedNodes(unreachable []*cellindexv1.RoutingNode, stopped []string) error {
	var unconfirmed []string
	for _, node := range unreachable {
		if !slices.Contains(stopped, node.Name) {
			unconfirmed = append(unconfirmed, node.Name)
		}
	}
	if len(unconfirmed) == 0 {
		return nil
	}
	return fmt.Errorf("a replica that is only cut off would keep serving, and no node can reach %s. "+
		"Stop those nodes for good, and name all unreachable ones in --confirm-stopped",
		strings.Join(unconfirmed, ", "))
}

// QueryObservers has each of observers look for missingNodes. It fails unless most of them answer.
func (r Region) QueryObservers(
	ctx context.Context, observers []routing.Node, missingNodes []*cellindexv1.RoutingNode,
) (map[string]*peerpb.CheckStoppedResponse, error) {
	request := &peerpb.CheckStoppedRequest{Nodes: missingNodes}
	responses := peer.CallAll(ctx, r.Pool, observers, inspectionTimeout,
		func(ctx context.Context, _ routing.Node, connection *grpc.ClientConn) (*peerpb.CheckStoppedResponse, error) {
			return peerpb.NewHostServiceClient(connection).CheckStopped(ctx, request)
		})
	if ctx.Err() == nil && 2*len(responses) <= len(observers) {
		return responses, newRefusal("%d of %d reachable nodes have looked for the missing ones, "+
			"expected more than half: repeat the command", len(responses), len(observers))
	}
	return responses, ctx.Err()
}

// leaderExpiryTimeout is several times the election timeout, after which a replica drops a silent leader.
const leaderExpiryTimeout = 5 * time.Second

// checkLeaderless refuses while a reachable replica has a leader. That shows a running
// majority, even one that accepts no connection at any known address.
func (r Region) checkLeaderless(ctx context.Context, s cellInventory) error {
	deadline := time.Now().Add(leaderExpiryTimeout)
	for _, c := range s.copies {
		for leader := r.fetchLeader(ctx, c.node, s.cell); leader != nil; leader = r.fetchLeader(ctx, c.node, s.cell) {
			if time.Now().After(deadline) {
				return newRefusal("%s needs no recovery: its replica on %s has a leader on %s",
					s.cell, c.node.Name, leader.Node)
			}
			concurrent.Sleep(ctx, startPollInterval)
		}
	}
	return ctx.Err()
}

// fetchLeader returns the leader that the replica of cell on node reports, or nil.
func (r Region) fetchLeader(ctx context.Context, node routing.Node, cell routing.CellID) *peerpb.Member {
	status := peer.CallAll(ctx, r.Pool, []routing.Node{node}, inspectionTimeout,
		func(ctx context.Context, _ routing.Node, connection *grpc.ClientConn) (*peerpb.ProbeReplicaResponse, error) {
			return peerpb.NewHostServiceClient(connection).ProbeReplica(ctx, r.newTarget(node, cell))
		})[node.Name].GetReplica().GetStatus()
	return status.GetCell().FindMember(status.GetLeaderReplicaId())
}

func newRefusal(format string, arguments ...any) error {
	return grpcstatus.Errorf(codes.FailedPrecondition, format, arguments...)
}

// refuseAll returns one refusal with each of reasons that is not nil, or nil.
func refuseAll(reasons ...error) error {
	if err := errors.Join(reasons...); err != nil {
		return newRefusal("%s", strings.ReplaceAll(err.Error(), "\n", ". Also, "))
	}
	return nil
}

// checkUpgraded refuses members whose nodes could not run an incarnation of the current protocol version.
func (s cellInventory) checkUpgraded(members []*peerpb.Member) error {
	var outdated []string
	for _, member := range members {
		if s.protocolVersions[member.Node] < peerpb.CurrentProtocol {
			outdated = append(outdated, member.Node)
		}
	}
	if len(outdated) == 0 {
		return nil
	}
	return newRefusal("the new incarnation of %s needs protocol version %d: restart %s with this release",
		s.cell, peerpb.CurrentProtocol, strings.Join(outdated, ", "))
}
