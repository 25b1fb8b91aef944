package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/kv/kvtest"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/routing/routingtest"
	"github.com/vokara/cellindex/internal/control/controltest"
	"github.com/vokara/cellindex/internal/control/placement"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/fence"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/faultnet"
)

const (
	drain       = cellindexv1.Operation_DRAIN
	removal     = cellindexv1.Operation_REMOVE
	maintenance = cellindexv1.Operation_MAINTENANCE
)

// These durations pass in simulated time.
const (
	testCopyDuration = 700 * time.Millisecond
	testRepairDelay  = 3 * time.Second
	conditionTimeout = 10 * time.Minute
	// settleDuration is long enough for the leader to do whatever it is going to do.
	settleDuration = 2 * testRepairDelay
)

// topology describes a region whose node-N is in rack (N-1) % rackCount + 1.
type topology struct {
	nodeCount, rackCount, cellCount int
	// rack-N is in zone (N-1) % zoneCount + 1, unless zoneCount is 0.
	zoneCount int
	// replicaCount defaults to 3, and replicasPerDisk to more than any test needs.
	replicaCount, replicasPerDisk int
	// replicaBytes defaults to 1.
	replicaBytes uint64
	// copyDuration defaults to testCopyDuration.
	copyDuration time.Duration
	// The last strongNodeCount nodes have four times the cores of machine.
	machine         controltest.Machine
	strongNodeCount int
}

// testRegion runs a real leader against simulated nodes, on a simulated clock and network.
type testRegion struct {
	*controltest.Fleet
	topology
	t       *testing.T
	network *faultnet.Network

	log        *memoryLog
	controller *Controller
	stopLeader func()
}

// memoryLog is a replicatedLog that outlives the leaders that use it.
type memoryLog struct {
	mutex sync.Mutex
	store *kvtest.Store
	// dropsWrites makes a leader lose its leadership at its next write.
	dropsWrites atomic.Bool
}

func (l *memoryLog) Execute(_ context.Context, function func(kv.Transaction) error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var writes kv.Batch
	if err := function(struct {
		kv.Reader
		kv.Writer
	}{l.store, &writes}); err != nil {
		return err
	}
	if len(writes) > 0 && l.dropsWrites.Load() {
		return errors.New("leadership was lost")
	}
	return writes.ApplyTo(l.store)
}

func runInRegion(t *testing.T, shape topology, test func(*testing.T, *testRegion)) {
	t.Parallel()
	shape.replicaCount = cmp.Or(shape.replicaCount, 3)
	synctest.Test(t, func(t *testing.T) {
		r := &testRegion{topology: shape, t: t, network: faultnet.New(1, 0), stopLeader: func() {}}
		r.Fleet = controltest.NewFleet(controltest.Config{
			Listen: func(name string) (*transport.Server, error) {
				return transport.Listen(
					transport.ServerConfig{Network: r.network.NewEndpoint(name), Address: name + ":1"},
				)
			},
			CopyDuration: cmp.Or(
				shape.copyDuration, testCopyDuration,
			),
			ReplicaBytes: max(shape.replicaBytes, 1),
			DiskBytes:    max(shape.replicaBytes, 1) * uint64(cmp.Or(shape.replicasPerDisk, 1000)),
		})
		defer r.Close()
		defer func() { r.stopLeader() }()
		r.createCells(r.newRoutingMap())
		r.bootstrapLeader()
		test(t, r)
	})
}

func formatNodeName(index int) string { return fmt.Sprintf("node-%02d", index+1) }

func (r *testRegion) newRoutingMap() *routing.Map {
	hasher := routingtest.NewHasher(r.t, 2)
	config := routing.MapConfig{
		RegionID: "test-region",
		Version:  routing.Version{ControlEpoch: 1, Sequence: 1},
		Hasher:   hasher,
		Routes:   routing.InitialRoutes(r.cellCount),
	}
	var nodes []placement.Node
	for index := range r.nodeCount {
		node := r.addRunningNode(formatNodeName(index), fmt.Sprint("rack-", index%r.rackCount+1))
		config.Nodes = append(config.Nodes, node)
		machine := r.machine
		if index >= r.nodeCount-r.strongNodeCount {
			machine.CoreCount *= 4
		}
		r.SetMachine(machine, node.Name)
		nodes = append(nodes, placement.Node{
			Name: node.Name, Rack: node.Rack, Zone: node.Zone, Accepting: true, CoreCount: machine.CoreCount,
		})
	}
	config.Cells = []routing.Cell{{ID: routing.ControlCell, Nodes: r.chooseControlNodes(config.Nodes)}}
	cells, err := placement.PlaceRegion(nodes, r.cellCount, r.replicaCount)
	require.NoError(r.t, err)
	for _, cell := range cells {
		config.Cells = append(config.Cells, routing.Cell{ID: cell.ID, Nodes: cell.Nodes})
	}
	routingMap, err := routing.NewMap(config)
	require.NoError(r.t, err)
	return routingMap
}

// chooseControlNodes returns the first of nodes that give no zone a majority.
func (r *testRegion) chooseControlNodes(nodes []routing.Node) (names []string) {
	countByZone := map[string]int{}
	for _, node := range nodes {
		countByZone[node.Zone]++
		if r.zoneCount < routing.MinDomainCount || countByZone[node.Zone] <= r.replicaCount/2 {
			names = append(names, node.Name)
		}
	}
	return names[:r.replicaCount]
}

func (r *testRegion) addRunningNode(name, rack string) routing.Node {
	r.AddNode(name, rack)
	r.SetLocation(name, rack, devcluster.Layout{ZoneCount: r.zoneCount}.FindZone(rack))
	r.startNodes(name)
	return r.DescribeNode(name).Node
}

func (r *testRegion) startNodes(names ...string) { require.NoError(r.t, r.StartNodes(names...)) }

func (r *testRegion) createCells(routingMap *routing.Map) {
	effects, err := InitialEffects(routingMap, r.replicaCount, time.Hour)
	require.NoError(r.t, err)
	for _, cell := range routingMap.Cells() {
		var members []*peerpb.Member
		for _, node := range routingMap.CellNodes(cell.ID) {
			members = append(members, &peerpb.Member{Node: node.Name, Rack: node.Rack, Address: node.Address})
		}
		r.CreateCell(replica.NewDescriptor(cell.ID, members...), effects)
	}
}

// bootstrapLeader starts a leader on the initial state of the control cell's latest incarnation.
func (r *testRegion) bootstrapLeader() {
	r.log = &memoryLog{store: kvtest.NewStore()}
	require.NoError(r.t, kv.Batch(r.ListCells()[routing.ControlCell].InitialEffects).ApplyTo(r.log.store))
	r.replaceLeader()
	r.updateAutomation(&cellindexv1.Automation{RepairDelay: durationpb.New(testRepairDelay)})
}

// replaceLeader stops the leader and starts one that shares only the log with it.
func (r *testRegion) replaceLeader() {
	r.stopLeader()
	pool := transport.NewPool(transport.Dialer{Network: r.network.NewEndpoint("leader")})
	controller, log := New(Config{
		Maps:   mapstore.Open(mapstore.Config{}),
		Fences: fence.Open(fence.Config{}),
		Pool:   pool,
		Logger: slog.New(slog.NewTextHandler(r.t.Output(), nil)),
	}), r.log
	ctx, cancel := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	running.Go(func() { r.t.Log("leader stopped:", controller.runLeader(ctx, log)) })
	r.controller, r.stopLeader = controller, func() {
		cancel()
		running.Wait()
		pool.Close()
	}
	r.waitUntil("the leader serves", func() bool {
		_, err := controller.ListOperations(ctx, nil)
		return err == nil
	})
}

func (r *testRegion) updateAutomation(request *cellindexv1.Automation) {
	_, err := r.controller.UpdateAutomation(r.t.Context(), request)
	require.NoError(r.t, err)
}

func (r *testRegion) newRequest(kind cellindexv1.Operation_Kind, nodes ...string) *cellindexv1.StartOperationRequest {
	id := status.NewOperationID(kind)
	return &cellindexv1.StartOperationRequest{Id: id, Kind: kind, Selector: &cellindexv1.NodeSelector{Nodes: nodes}}
}

func (r *testRegion) requireAccepted(kind cellindexv1.Operation_Kind, nodes ...string) *cellindexv1.Operation {
	r.t.Helper()
	operation, err := r.controller.StartOperation(r.t.Context(), r.newRequest(kind, nodes...))
	require.NoError(r.t, err)
	return operation
}

func (r *testRegion) requireRefused(
	kind cellindexv1.Operation_Kind, nodes ...string,
) (message string, refusal *cellindexv1.Refusal) {
	r.t.Helper()
	request := r.newRequest(kind, nodes...)
	_, err := r.controller.StartOperation(r.t.Context(), request)
	return grpcstatus.Convert(err).Message(), r.requireRefusalWithoutEffect(request, err)
}

func (r *testRegion) requireRefusalWithoutEffect(
	request *cellindexv1.StartOperationRequest, err error,
) *cellindexv1.Refusal {
	r.t.Helper()
	require.Equal(r.t, codes.FailedPrecondition, grpcstatus.Code(err), "result of %v: %v", request, err)
	require.Nil(r.t, r.findOperation(request.Id))
	for _, cell := range r.ListCells() {
		require.Nil(r.t, findPermit(cell.Permits, request.Id))
	}
	return grpcstatus.Convert(err).Details()[0].(*cellindexv1.Refusal)
}

func (r *testRegion) releaseNodes(kind cellindexv1.Operation_Kind, nodes ...string) {
	r.t.Helper()
	_, err := r.controller.ReleaseNodes(
		r.t.Context(), &cellindexv1.ReleaseNodesRequest{Kind: kind, Selector: &cellindexv1.NodeSelector{Nodes: nodes}},
	)
	require.NoError(r.t, err)
}

func (r *testRegion) cancelOperation(operation *cellindexv1.Operation) {
	r.t.Helper()
	canceled, err := r.controller.CancelOperation(r.t.Context(), &cellindexv1.CancelOperationRequest{Id: operation.Id})
	require.NoError(r.t, err)
	require.Equal(r.t, cellindexv1.Operation_CANCELED, canceled.State)
}

// startConfirmed repeats request with the count that a refusal asks for.
func (r *testRegion) startConfirmed(request *cellindexv1.StartOperationRequest) (*cellindexv1.Operation, error) {
	for {
		operation, err := r.controller.StartOperation(r.t.Context(), request)
		if grpcstatus.Code(err) != codes.FailedPrecondition {
			return operation, err
		}
		request.ConfirmedCount = grpcstatus.Convert(err).Details()[0].(*cellindexv1.Refusal).RequiredConfirmedCount
		if request.ConfirmedCount == 0 {
			return nil, err
		}
	}
}

func (r *testRegion) findOperation(id string) *cellindexv1.Operation {
	response, err := r.controller.ListOperations(r.t.Context(), nil)
	require.NoError(r.t, err)
	for _, operation := range response.Operations {
		if operation.Id == id {
			return operation
		}
	}
	return nil
}

// waitUntil also checks the rule for racks and zones at every poll.
func (r *testRegion) waitUntil(description string, condition func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(conditionTimeout); !condition(); time.Sleep(minRoundInterval / 2) {
		r.requireDomainRule()
		if time.Now().After(deadline) {
			r.t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func (r *testRegion) waitForSuccess(operation *cellindexv1.Operation) {
	r.t.Helper()
	r.waitUntil(
		operation.Id+" has succeeded",
		func() bool { return r.findOperation(operation.Id).State == cellindexv1.Operation_SUCCEEDED },
	)
	require.Zero(r.t, r.countReplicas(operation.Nodes...))
}

func (r *testRegion) waitUntilEmpty(nodes ...string) {
	r.t.Helper()
	r.waitUntil(fmt.Sprint(nodes, " have no replica"), func() bool { return r.countReplicas(nodes...) == 0 })
}

func (r *testRegion) requireDomainRule() {
	r.t.Helper()
	for _, cell := range r.ListCells() {
		voters, counts := cell.ListVoters(), map[string]int{}
		for _, voter := range voters {
			counts[voter.Rack]++
			if r.zoneCount >= routing.MinDomainCount {
				counts[r.DescribeNode(voter.Node).Zone]++
			}
		}
		for domain, count := range counts {
			if count > max(1, len(voters)/2) {
				r.t.Fatalf("%s holds a majority of %v", domain, cell.CellDescriptor)
			}
		}
	}
}

func (r *testRegion) countReplicas(nodes ...string) (replicaCount int) {
	for _, node := range nodes {
		replicaCount += r.DescribeNode(node).ReplicaCount
	}
	return replicaCount
}

func (r *testRegion) listCells(matches func(controltest.CellState) bool) []controltest.CellState {
	return slices.DeleteFunc(r.ListCells(), func(cell controltest.CellState) bool { return !matches(cell) })
}

func hasPermits(cell controltest.CellState) bool { return len(cell.Permits) > 0 }
func hasLearner(cell controltest.CellState) bool { return len(cell.ListVoters()) < len(cell.Members) }

func listVoterNodes(cell controltest.CellState) (nodes []string) {
	for _, voter := range cell.ListVoters() {
		nodes = append(nodes, voter.Node)
	}
	return nodes
}

// listFirstCellVoters returns the nodes of cell-001, to which most tests apply their fault.
func (r *testRegion) listFirstCellVoters() []string { return listVoterNodes(r.ListCells()[1]) }

func (r *testRegion) getMaxOverlap() int {
	var cells []placement.CellPlacement
	for _, cell := range r.ListCells()[1:] {
		cells = append(cells, placement.CellPlacement{ID: routing.CellID(cell.CellId), Nodes: listVoterNodes(cell)})
	}
	return placement.FindMaxOverlap(cells)
}
