package status

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/control/placement"
)

// FindVoterWithoutData returns the node of a voter that is known to have no valid files, or "".
func (c *CellView) FindVoterWithoutData() string {
	for _, replica := range c.Status.Replicas {
		if replica.Voter && (replica.State == stateMissing || replica.State == stateSuspect) {
			return replica.Node
		}
	}
	return ""
}

// IsUnreachable reports whether member answers neither the observer nor the cell's leader.
func (c *CellView) IsUnreachable(member *cellindexv1.CellReplicaStatus) bool {
	return member.State == stateUnreachable && !c.FindProgress(member.Id).GetActive()
}

// CountSpareVoters returns how many more voters the cell can lose.
func (c *CellView) CountSpareVoters() int {
	return int(c.Status.HealthyVoterCount) - placement.CountMajority(len(c.Status.Voters))
}

// CountLackingVoters returns how many of the voters that the cell should have are missing or unhealthy.
func (c *CellView) CountLackingVoters() int {
	return max(len(c.Status.Voters), c.expectedVoterCount) - int(c.Status.HealthyVoterCount)
}
