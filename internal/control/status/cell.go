package status

import (
	"fmt"
	"slices"
	"strings"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// The values of CellReplicaStatus.State.
const (
	stateLeader       = "leader"
	stateFollower     = "follower"
	stateLagging      = "lagging"
	stateStalled      = "stalled"
	stateDisconnected = "disconnected"
	stateLeaderless   = "leaderless"
	stateStarting     = "starting"
	stateQuarantined  = "quarantined"
	stateSuspect      = "suspect"
	stateRebuilding   = "rebuilding"
	stateMissing      = "missing"
	stateUnreachable  = "unreachable"
)

var stoppedStates = map[peerpb.ReplicaReport_State]string{
	peerpb.ReplicaReport_STARTING:    stateStarting,
	peerpb.ReplicaReport_QUARANTINED: stateQuarantined,
	peerpb.ReplicaReport_SUSPECT:     stateSuspect,
}

// CellView is what the reachable nodes report about one cell.
type CellView struct {
	ID     routing.CellID
	Status *cellindexv1.CellStatus
	// Descriptor is the newest that a running replica has applied, or nil.
	Descriptor *peerpb.CellDescriptor
	// Leader is the report of the serving leader with the highest term, or nil.
	Leader *peerpb.ReplicaReport
	// Replicas is keyed by node name.
	Replicas map[string]*peerpb.ReplicaReport

	mappedNodes []string
	nodeReports Reports
	term        uint64

	expectedVoterCount int
}

// observeCell takes the region's replicaCount, which is 0 until the control cell has published it.
func observeCell(
	cell routing.Cell, replicaCount int, replicas map[string]*peerpb.ReplicaReport, nodeReports Reports,
) *CellView {
	c := &CellView{ID: cell.ID, Replicas: replicas, mappedNodes: cell.Nodes, nodeReports: nodeReports}
	c.expectedVoterCount = max(replicaCount, peerpb.MinVoterCount)
	if cell.ID == routing.ControlCell {
		c.expectedVoterCount = peerpb.MinVoterCount // A region may have fewer control nodes than replicaCount.
	}
	for _, report := range replicas {
		if descriptor := report.Status.GetCell(); descriptor.IsNewerThan(c.Descriptor) {
			c.Descriptor = descriptor
		}
	}
	for _, report := range replicas {
		status := report.Status
		if status == nil || status.Cell.Incarnation != c.Descriptor.Incarnation {
			continue
		}
		c.term = max(c.term, status.Term)
		if status.Serving && status.Term > c.Leader.GetStatus().GetTerm() {
			c.Leader = report
		}
	}
	c.Status = c.evaluate()
	return c
}

// ParseOwnership returns the state that the leader of a data cell reports, or nil
// unless the cell serves.
func (c *CellView) ParseOwnership() (*ownership.State, error) {
	if !c.Status.Serving || !c.Leader.GetCell().GetIsLeader() {
		return nil, nil
	}
	return ownership.ParseReport(c.ID, c.Leader.Cell)
}

func (c *CellView) evaluate() *cellindexv1.CellStatus {
	cell := &cellindexv1.CellStatus{Id: c.ID.String(), Incarnation: c.Descriptor.GetIncarnation(), Term: c.term}
	cell.Serving = c.hasActiveMajority()
	for _, member := range c.listMembers(cell.Serving) {
		replica := c.evaluateMember(member)
		cell.Replicas = append(cell.Replicas, replica)
		cell.DiskBytes = max(cell.DiskBytes, replica.DiskBytes+replica.UnflushedBytes)
		if !replica.Voter {
			cell.Learners = append(cell.Learners, member.Node)
			continue
		}
		cell.Voters = append(cell.Voters, member.Node)
		if replica.Healthy {
			cell.HealthyVoterCount++
		}
	}

	cell.MayServe = !cell.Serving && c.mayHaveSilentLeader(cell)

	load, contents := c.Leader.GetCell().GetLoad(), c.Leader.GetCell().GetContents()
	cell.CallsPerSecond = load.GetReadsPerSecond() + load.GetWritesPerSecond()
	cell.BucketCount, cell.ObjectCount = contents.GetBucketCount(), contents.GetObjectCount()
	cell.HasCounts = contents.CoversRoutes(c.Leader.GetCell().GetRoutes())
	cell.RefusesWrites = c.Leader.GetCell().GetRefusesWrites()
	cell.Leader = c.Descriptor.FindMember(c.Leader.GetReplicaId()).GetNode()
	switch {
	case !cell.Serving:
		cell.Health = cellindexv1.Health_HEALTH_UNAVAILABLE
	case int(cell.HealthyVoterCount) < max(len(cell.Voters), c.expectedVoterCount):
		cell.Health = cellindexv1.Health_HEALTH_DEGRADED
	default:
		cell.Health = cellindexv1.Health_HEALTH_HEALTHY
	}
	return cell
}

func (c *CellView) hasActiveMajority() bool {
	voters, activeCount := c.Descriptor.ListVoters(), 0
	for _, voter := range voters {
		if c.FindProgress(voter.ReplicaId).GetActive() {
			activeCount++
		}
	}
	return activeCount > len(voters)/2
}

// mayHaveSilentLeader reports whether a voter without a report can lead a majority.
func (c *CellView) mayHaveSilentLeader(cell *cellindexv1.CellStatus) bool {
	silentCount, followerCount := 0, 0
	for _, node := range cell.Voters {
		leader := c.Descriptor.FindMember(c.Replicas[node].GetStatus().GetLeaderReplicaId())
		switch {
		case c.nodeReports[node] == nil:
			silentCount++
		case leader != nil && c.nodeReports[leader.Node] == nil:
			followerCount++
		}
	}
	return silentCount+followerCount > len(cell.Voters)/2
}

// listMembers trusts only the descriptor of a serving cell. Any other can be that of a former
// member, so each further node of the routing map that can have a replica counts as a voter.
func (c *CellView) listMembers(isServing bool) []*peerpb.Member {
	members := slices.Clip(c.Descriptor.GetMembers())
	for _, node := range c.mappedNodes {
		mayHaveReplica := c.nodeReports[node] == nil || c.Replicas[node] != nil
		if !isServing && peerpb.FindMemberOn(members, node) == nil && (mayHaveReplica || c.Descriptor == nil) {
			members = append(members, &peerpb.Member{ReplicaId: c.Replicas[node].GetReplicaId(), Node: node})
		}
	}
	return members
}

// ListPossibleNodes returns the sorted nodes that the descriptor or the routing map lists for the cell.
func (c *CellView) ListPossibleNodes() []string {
	nodes := slices.Clone(c.mappedNodes)
	for _, member := range c.Descriptor.GetMembers() {
		nodes = append(nodes, member.Node)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (c *CellView) evaluateMember(member *peerpb.Member) *cellindexv1.CellReplicaStatus {
	replica := &cellindexv1.CellReplicaStatus{Id: member.ReplicaId, Node: member.Node, Voter: member.IsVoter()}
	report := c.Replicas[member.Node]
	switch {
	case c.nodeReports[member.Node] == nil:
		replica.State = stateUnreachable
	case report == nil:
		replica.State, replica.Detail = stateMissing, "the node has no files for it"
	case report.ReplicaId > member.ReplicaId:
		replica.State = stateRebuilding
		replica.Detail = fmt.Sprintf("replica %d on the same node replaces it", report.ReplicaId)
	case report.ReplicaId != 0 && report.ReplicaId != member.ReplicaId:
		replica.State, replica.Detail = stateMissing, fmt.Sprintf("the node has replica %d instead", report.ReplicaId)
	case report.Status == nil:
		replica.State = stoppedStates[report.State]
		replica.Detail, _, _ = strings.Cut(report.Detail, "\n")
	default:
		replica.AppliedIndex = report.Status.AppliedIndex
		replica.DiskBytes, replica.UnflushedBytes = report.DiskBytes, report.UnflushedBytes
		replica.State, replica.Detail = c.describeRunningMember(member, report)
		replica.Healthy = replica.State == stateLeader || replica.State == stateFollower
	}
	return replica
}

func (c *CellView) describeRunningMember(member *peerpb.Member, report *peerpb.ReplicaReport) (state, detail string) {
	switch progress := c.FindProgress(member.ReplicaId); {
	case report.Status.Stalled:
		return stateStalled, "its disk makes no progress"
	case c.Leader == nil:
		return stateLeaderless, ""
	case report == c.Leader:
		return stateLeader, ""
	case !progress.GetActive():
		return stateDisconnected, "the leader receives no answer from it"
	case progress.ReceivingSnapshot:
		return stateLagging, "it is receiving a snapshot"
	case !progress.Healthy:
		return stateLagging, fmt.Sprintf(
			"it has synced index %d of %d",
			progress.MatchIndex,
			c.Leader.Status.CommitIndex,
		)
	}
	return stateFollower, ""
}

// FindProgress returns the leader's view of a member, or nil.
func (c *CellView) FindProgress(replicaID uint64) *peerpb.MemberProgress {
	members := c.Leader.GetStatus().GetMembers()
	index := slices.IndexFunc(members, func(progress *peerpb.MemberProgress) bool {
		return progress.ReplicaId == replicaID
	})
	if index >= 0 {
		return members[index]
	}
	return nil
}
