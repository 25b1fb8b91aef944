package restartquorum

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

// parseNodes returns nodes whose rack is the first letter of their name.
func parseNodes(names string) (nodes []routing.Node) {
	for name := range strings.FieldsSeq(names) {
		nodes = append(nodes, routing.Node{Name: name, Rack: name[:1]})
	}
	return nodes
}

func TestWitnessQuorum(t *testing.T) {
	const threeRacks = "a1 a2 a3 b2 b3 c1 c2 c3"
	for name, test := range map[string]struct {
		witnesses, accepted string
		expected            bool
	}{
		"one rack is down":                {threeRacks, "b2 b3 c1 c2 c3", true},
		"one rack and two nodes are down": {threeRacks, "b2 c1 c2", true},
		"only one peer is up":             {threeRacks, "c1", false},
		"only one rack is up":             {threeRacks, "c1 c2 c3", false},
		"only control nodes are up":       {threeRacks, "a0 b0 c0", false},
		"one of three nodes is down":      {"a1 c1", "c1", true},
		"two of five racks are down":      {"a1 c1 d1 e1", "c1 d1", true},
		"three of five racks are down":    {"a1 c1 d1 e1", "c1", false},
		"a witness has two addresses":     {"a1 c1 c1 c2 c3", "c1", false},
	} {
		witnesses := parseNodes(test.witnesses + " a0 b0 c0")
		roles := routing.NodeRoles{IsControlOnly: map[string]bool{"a0": true, "b0": true, "c0": true}}
		rule := NewRule(nil, roles, append(parseNodes("b1"), witnesses...))
		hasAccepted := func(node routing.Node) bool { return slices.Contains(parseNodes(test.accepted), node) }
		require.Equal(t, test.expected, rule.HasQuorum("b1", witnesses, hasAccepted), name)
	}
}

// newZonedNodes returns 14 racks of two nodes in zone a, and two such racks in each of the zones b and c.
func newZonedNodes() (nodes []routing.Node) {
	for index, rackCount := range []int{14, 2, 2} {
		for number := range 2 * rackCount {
			zone := "abc"[index : index+1]
			name, rack := fmt.Sprintf("%s%02d", zone, number), fmt.Sprint(zone, number/2)
			nodes = append(nodes, routing.Node{Name: name, Rack: rack, Zone: zone})
		}
	}
	return nodes
}

func TestQuorumSurvivesAnyZoneButNotTwo(t *testing.T) {
	nodes := newZonedNodes()
	rule := NewRule(nodes, routing.NodeRoles{}, nil)
	// The peers of the second case are those of a region that has just got its zones.
	for _, peers := range [][]routing.Node{slices.Concat(nodes[:20], nodes[32:33]), nodes[:20]} {
		witnesses := rule.AddWitnesses("b00", peers, nil)
		for runningZones, expected := range map[string]bool{"ab": true, "bc": true, "b": false, "a": false} {
			isRunning := func(node routing.Node) bool { return strings.Contains(runningZones, node.Zone) }
			require.Equal(t, expected, rule.HasQuorum("b00", witnesses, isRunning), runningZones)
		}
	}
}

func TestWitnessesOfAZoneAreInDifferentRacks(t *testing.T) {
	nodes := newZonedNodes()
	var racks []string
	for _, witness := range NewRule(nodes, routing.NodeRoles{}, nil).AddWitnesses("a01", nodes[28:], nil) {
		if witness.Zone == "a" {
			racks = append(racks, witness.Rack)
		}
	}
	require.Equal(t, []string{"a1", "a2", "a3", "a4"}, racks)
}

func TestRoutingMapOverridesTheRackOfAMember(t *testing.T) {
	witnesses := []routing.Node{{Name: "a1", Rack: "old"}, {Name: "c1", Rack: "old"}}
	rule := NewRule(parseNodes("a1 b1 c1"), routing.NodeRoles{}, witnesses)
	require.False(t, rule.HasQuorum("b1", witnesses, func(routing.Node) bool { return false }))
	witnesses = append(witnesses, routing.Node{Name: "a2", Rack: "a"})
	rule = NewRule(parseNodes("a1 b1 c1"), routing.NodeRoles{}, witnesses)
	require.True(t, rule.HasQuorum("b1", witnesses, func(node routing.Node) bool { return node.Name == "c1" }))
}
