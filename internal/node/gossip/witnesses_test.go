package gossip

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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
		poll := witnessPoll{
			self:          parseNodes("b1")[0],
			witnesses:     parseNodes(test.witnesses + " a0 b0 c0"),
			isControlOnly: map[string]bool{"a0": true, "b0": true, "c0": true},
			accepted:      map[string]routing.Node{},
		}
		for _, node := range parseNodes(test.accepted) {
			poll.accepted[node.Name] = node
		}
		require.Equal(t, test.expected, poll.hasQuorum(), name)
	}
}

func TestRevertedProcessDoesNotCountPastTheEvidence(t *testing.T) {
	runInRegion(t, func(t *testing.T, region testRegion) {
		witnessDisk := vfs.NewMem()
		informed, node := region.startNode(witnessDisk, "informed"), region.startNode(vfs.NewMem(), "a", "informed")
		time.Sleep(3*roundInterval + roundInterval/2)
		forgotten := node.ledger.Claim()
		forgotten.Generation += 10
		_, err := informed.ledger.Witness(forgotten)
		require.NoError(t, errors.Join(err, informed.ledger.Advance()))
		informed.stop()
		time.Sleep(time.Minute)

		region.startNode(witnessDisk, "informed")
		time.Sleep(3 * roundInterval)
		require.True(t, node.isSuspect.Load())
	})
}
