package status

import (
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// Up to OrdinaryExcessDelay, the caches and cores of a node suffice for its calls.
	OrdinaryExcessDelay = 20 * time.Millisecond
	// slowerNodeFactor keeps the nodes of a region that is slow everywhere from counting as slower than each other.
	slowerNodeFactor = 2
	// minLeaderShare is the fraction of its even share of leaders below which a node lacks leaders.
	// The balancer evens out work and not counts, so it may never reach 1.
	minLeaderShare = 0.6
)

// GetExcessDelay returns the delay of the calls of node beyond an ordinary one, or 0 if it has no report.
func (r Reports) GetExcessDelay(node string) time.Duration {
	return time.Duration(r[node].GetExcessDelayNanoseconds())
}

// HasSlowerCalls reports whether the calls of node are slow, and much slower than those of other.
func (r Reports) HasSlowerCalls(node, other string) bool {
	return r.GetExcessDelay(node) > max(OrdinaryExcessDelay, slowerNodeFactor*r.GetExcessDelay(other))
}

// DeclinesLeadership reports whether node has a hot replica, or a cell has recently left it for being slow.
func (r Reports) DeclinesLeadership(node string) bool {
	return slices.ContainsFunc(r[node].GetReplicas(), func(replica *peerpb.ReplicaReport) bool {
		return replica.Status.GetDeclinesLeadership()
	})
}

// findNodesLackingLeaders returns the nodes that lead few of their data cells, of which one has a slow leader.
// A node that is slow itself counts too: it is still catching up, and could not take the leaders of another node.
func findNodesLackingLeaders(reports Reports, cells []*CellView) map[string]bool {
	evenShares, leaderCounts, hasSlowLeader := map[string]float64{}, map[string]float64{}, map[string]bool{}
	for _, cell := range cells {
		if cell.ID == routing.ControlCell {
			continue
		}
		leader := cell.Status.Leader
		leaderCounts[leader]++
		// Follower reads can keep the excess delay of a node with a hot replica low.
		isLeaderSlow := reports.GetExcessDelay(leader) > OrdinaryExcessDelay || reports.DeclinesLeadership(leader)
		for _, voter := range cell.Status.Voters {
			evenShares[voter] += 1 / float64(len(cell.Status.Voters))
			if isLeaderSlow {
				hasSlowLeader[voter] = true
			}
		}
	}
	lacksLeaders := map[string]bool{}
	for node := range hasSlowLeader {
		lacksLeaders[node] = reports[node] != nil && leaderCounts[node] < minLeaderShare*evenShares[node]
	}
	return lacksLeaders
}
