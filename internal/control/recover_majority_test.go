package control

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

func TestControlRecoveryIsRefusedOnlyIfIntactReplicasCanElectALeader(t *testing.T) {
	const voter, learner = peerpb.Member_VOTER, peerpb.Member_LEARNER
	const incoming, outgoing = peerpb.Member_INCOMING_VOTER, peerpb.Member_OUTGOING_VOTER
	// Replica 4 on newNode replaces replica 1.
	for name, test := range map[string]struct {
		oldRole, newRole peerpb.Member_Role
		newNode          string
		intactIDs        []uint64
		isRefused        bool
	}{
		"learner on the node of a lost voter": {voter, learner, "node-01", []uint64{2, 4}, false},
		"majority beside a learner":           {voter, learner, "node-01", []uint64{2, 3, 4}, true},
		"only the new majority":               {outgoing, incoming, "node-01", []uint64{2, 4}, false},
		"only the old majority":               {outgoing, incoming, "node-04", []uint64{1, 2}, false},
		"both majorities":                     {outgoing, incoming, "node-04", []uint64{2, 3}, true},
	} {
		t.Run(name, func(t *testing.T) {
			runInRegion(t, topology{nodeCount: 6, rackCount: 3, cellCount: 1}, func(t *testing.T, r *testRegion) {
				observed := newRegion(r.controller.config, nil)
				require.NoError(t, observed.observeWithNewestMap(t.Context()))
				descriptor := observed.findCell(routing.ControlCell).Descriptor.CloneVT()
				descriptor.Version++
				descriptor.Members = nil
				for i, role := range []peerpb.Member_Role{test.oldRole, voter, voter, test.newRole} {
					member := &peerpb.Member{ReplicaId: uint64(i + 1), Node: fmt.Sprintf("node-%02d", i+1), Role: role}
					descriptor.Members = append(descriptor.Members, member)
				}
				descriptor.FindMember(4).Node = test.newNode
				replicas := map[string]*peerpb.ReplicaReport{}
				for _, id := range test.intactIDs {
					replicas[descriptor.FindMember(id).Node] = &peerpb.ReplicaReport{
						ReplicaId: id, Incarnation: descriptor.Incarnation, State: peerpb.ReplicaReport_RUNNING,
						Status: &peerpb.ReplicaStatus{Cell: descriptor},
					}
				}
				err := observed.checkMajorityLost(replicas)
				require.Equal(t, test.isRefused, err != nil, "error: %v", err)
			})
		})
	}
}
