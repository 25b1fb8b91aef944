package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/rpc/callpb"
)

func TestTermCheck_HasMajority(t *testing.T) {
	newState := func(incarnation, term, replicaID uint64) *callpb.ReplicaState {
		return &callpb.ReplicaState{Incarnation: incarnation, Term: term, ReplicaId: replicaID}
	}
	threeVoters, fiveVoters := []uint64{1, 2, 3}, []uint64{1, 2, 3, 4, 5}
	for _, test := range []struct {
		name     string
		voters   []uint64
		states   []*callpb.ReplicaState
		expected bool
	}{
		{"same term", threeVoters, []*callpb.ReplicaState{newState(2, 7, 2)}, true},
		{"earlier term", threeVoters, []*callpb.ReplicaState{newState(2, 6, 2)}, true},
		{"later term", threeVoters, []*callpb.ReplicaState{newState(2, 8, 2)}, false},
		{"no answer", threeVoters, []*callpb.ReplicaState{nil}, false},
		{"learner or removed replica", threeVoters, []*callpb.ReplicaState{newState(2, 7, 4)}, false},
		{"other incarnation", threeVoters, []*callpb.ReplicaState{newState(3, 1, 2)}, false},
		{"leader under another address", threeVoters, []*callpb.ReplicaState{newState(2, 7, 1)}, false},
		{"two of five", fiveVoters, []*callpb.ReplicaState{newState(2, 7, 2), newState(2, 7, 2)}, false},
		{"three of five", fiveVoters, []*callpb.ReplicaState{newState(2, 7, 2), newState(2, 7, 5)}, true},
	} {
		check := &termCheck{claim: &callpb.Leadership{Incarnation: 2, Term: 7, Leader: 1, Voters: test.voters}}
		for _, state := range test.states {
			check.reports = append(check.reports, termReport{state: state})
		}
		require.Equal(t, test.expected, check.hasMajority(), test.name)
	}
}

func TestClient_DiscardsReadOfDeposedLeader(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		nodes := region.cells[1].nodes
		region.update(func() { nodes[0].staleCounter = 1 })
		region.elect(nodes[1], nodes[2])
		requirePut(t, region.connect(Config{}), account, 2)
		region.takeAttempts()

		requireGet(t, c, account, 2)
		require.Len(t, region.takeAttempts(), 2, "expected an answer from each leader")
	})
}

func TestClient_AvoidsSilentFollowerAfterOneRead(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		nodes := region.cells[1].nodes
		region.update(func() { nodes[1].silent, nodes[2].silent = true, true })
		for range 10 {
			requireGet(t, c, account, 1)
		}
		require.Equal(t, uint64(2), c.Stats().FailedTermChecks)
	})
}

func TestClient_DisableTermCheck(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{DisableTermCheck: true})
		requireGet(t, c, account, 1)
		require.False(t, region.takeAttempts()[0].AllowUnconfirmed)
	})
}
