package replicahost

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/scheduling"
)

func TestOnlyTheCopyOfAMissingVoterIsARepair(t *testing.T) {
	const leaderID, learnerID = 1, 9
	for name, test := range map[string]struct {
		voterCount, recipientID uint64
		silentIDs               []uint64
		expected                scheduling.WorkClass
	}{
		"drain":               {3, learnerID, nil, scheduling.MaintenanceWork},
		"dead voter":          {3, learnerID, []uint64{2}, scheduling.RepairWork},
		"removed voter":       {2, learnerID, nil, scheduling.RepairWork},
		"recovered survivor":  {1, learnerID, nil, scheduling.RepairWork},
		"voter without a log": {3, 3, nil, scheduling.RepairWork},
	} {
		header := &peerpb.SnapshotHeader{From: leaderID, To: test.recipientID, Cell: &peerpb.CellDescriptor{}}
		header.Cell.Members = []*peerpb.Member{{ReplicaId: learnerID, Role: peerpb.Member_LEARNER}}
		for id := range test.voterCount {
			header.Cell.Members = append(header.Cell.Members, &peerpb.Member{ReplicaId: id + 1})
		}
		var members []*peerpb.MemberProgress
		for _, member := range header.Cell.Members {
			isActive := !slices.Contains(test.silentIDs, member.ReplicaId)
			members = append(members, &peerpb.MemberProgress{ReplicaId: member.ReplicaId, Active: isActive})
		}
		header.IsFullyReplicated = isFullyReplicated(header, members)
		require.Equal(t, test.expected, getWorkClass(header), name)
	}
}
