package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLayout_RelieveCell(t *testing.T) {
	hot := CellPlacement{ID: 1, Nodes: []string{"node-0", "node-1", "node-2"}, Leader: "node-0", Work: 2}
	overlapping := []string{"node-3", "node-0", "node-4"}
	for name, test := range map[string]struct {
		target        Node
		other         CellPlacement
		expectedMoves []ReplicaMove
		expectedFound bool
	}{
		"moves a follower to the large node": {
			target: Node{CoreCount: 4}, expectedMoves: []ReplicaMove{{1, "node-1", "node-3"}}, expectedFound: true,
		},
		"ignores equal nodes":      {target: Node{CoreCount: 1}},
		"ignores a saturated node": {target: Node{CoreCount: 4, IsSaturated: true}},
		"separates two hot cells": {
			target: Node{IsSaturated: true}, other: CellPlacement{Nodes: []string{"node-1", "node-4"}, Work: 2},
			expectedMoves: []ReplicaMove{{1, "node-1", "node-5"}}, expectedFound: true,
		},
		"evicts an overlapping cell first": {
			target: Node{CoreCount: 4}, other: CellPlacement{Nodes: overlapping},
			expectedMoves: []ReplicaMove{{2, "node-3", "node-5"}}, expectedFound: true,
		},
		"waits for the eviction": {
			target: Node{CoreCount: 4}, other: CellPlacement{LeavingNode: "node-3"}, expectedFound: true,
		},
		"never adds overlap": {target: Node{CoreCount: 4}, other: CellPlacement{Nodes: overlapping, Pinned: true}},
	} {
		nodes := newNodes(6, 6)
		for i := range nodes {
			nodes[i].WorkLimit = 1
		}
		nodes[3].CoreCount, nodes[3].IsSaturated, test.other.ID = test.target.CoreCount, test.target.IsSaturated, 2
		sources := hot.Nodes
		if len(test.other.Nodes) > 0 {
			sources = hot.Nodes[1:]
		}
		moves, found := NewLayout(nodes, []CellPlacement{hot, test.other}, 3).RelieveCell(1, sources)
		require.Equal(t, test.expectedMoves, moves, name)
		require.Equal(t, test.expectedFound, found, name)
	}
}
