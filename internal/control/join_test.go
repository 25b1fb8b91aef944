package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/controltest"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

func newRegistration(node routing.Node) *peerpb.RegisterNodeRequest {
	return &peerpb.RegisterNodeRequest{Node: node.Proto()}
}

func (r *testRegion) registerNode(request *peerpb.RegisterNodeRequest) error {
	_, err := r.controller.RegisterNode(r.t.Context(), request)
	return err
}

// startDuplicateNode runs a second node called name on host.
func (r *testRegion) startDuplicateNode(name, host string) {
	fleet := controltest.NewFleet(controltest.Config{Listen: func(string) (*transport.Server, error) {
		return transport.Listen(transport.ServerConfig{Network: r.network.NewEndpoint(host), Address: host + ":1"})
	}})
	r.t.Cleanup(fleet.Close)
	fleet.AddNode(name, "rack-1")
	require.NoError(r.t, fleet.StartNodes(name))
}

func TestNodesThatJoinTogetherShareOneMapVersionAndReceiveReplicas(t *testing.T) {
	runInRegion(t, topology{nodeCount: 6, rackCount: 3, cellCount: 8}, func(t *testing.T, r *testRegion) {
		time.Sleep(settleDuration)
		expected := r.controller.config.Maps.Current().Version().Next()
		var registrations errgroup.Group
		for index := range 6 {
			node := r.addRunningNode(formatNodeName(r.nodeCount+index), fmt.Sprint("rack-", index%3+1))
			registrations.Go(func() error { return r.registerNode(newRegistration(node)) })
		}
		require.NoError(t, registrations.Wait())
		require.Equal(t, expected, r.controller.config.Maps.Current().Version())

		r.waitUntil("every node has two data replicas and the newest map", func() bool {
			return !slices.ContainsFunc(r.ListNodeNames()[MinReplicaCount:], func(name string) bool {
				node := r.DescribeNode(name)
				return node.ReplicaCount != 2 || node.MapVersion != r.controller.config.Maps.Current().Version()
			}) && len(r.listCells(hasLearner)) == 0
		})
		r.waitUntil("two cells share at most one node", func() bool { return r.getMaxOverlap() == 1 })
	})
}

func TestRegistrationChecksNameAndRack(t *testing.T) {
	runInRegion(t, smallTopology, func(t *testing.T, r *testRegion) {
		moved := newRegistration(routing.Node{Name: "node-01", Rack: "rack-1", Address: "elsewhere:1"})
		require.ErrorContains(t, r.registerNode(moved), "node-01 does not answer at its advertised address elsewhere:1")
		r.startDuplicateNode("node-01", "elsewhere")
		require.ErrorContains(t, r.registerNode(moved), "another node named node-01 is running at node-01:1")
		r.StopNodes("node-01")
		require.NoError(t, r.registerNode(moved))
		actual, _ := r.controller.config.Maps.Current().Node("node-01")
		require.Equal(t, "elsewhere:1", actual.Address)

		moved.Node.Rack = "rack-2"
		require.NoError(t, r.registerNode(moved))
		r.requireLocation("node-01", "rack-1", "")

		r.waitForSuccess(r.requireAccepted(removal, "node-01"))
		require.ErrorContains(t, r.registerNode(moved), "node-01 was removed from the region")
		moved.IsNew = true
		require.NoError(t, r.registerNode(moved))
		require.ErrorContains(t, r.registerNode(&peerpb.RegisterNodeRequest{}), "expected all three")
	})
}

func TestNodeOfAnotherRegionDoesNotRegister(t *testing.T) {
	runInRegion(t, smallTopology, func(t *testing.T, r *testRegion) {
		node := r.addRunningNode("node-09", "rack-1")
		r.SetMachine(controltest.Machine{RegionID: "lost-region"}, node.Name)
		require.ErrorContains(t, r.registerNode(newRegistration(node)), `node-09 belongs to region "lost-region"`)
		_, isInMap := r.controller.config.Maps.Current().Node(node.Name)
		require.False(t, isInMap)

		r.SetMachine(controltest.Machine{RegionID: "test-region"}, node.Name)
		require.NoError(t, r.registerNode(newRegistration(node)))
	})
}
