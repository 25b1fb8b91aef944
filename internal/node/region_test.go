package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/routing/routingtest"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/testing/faultnet"
)

const (
	testAccount = "acme"
	// testCell is the cell to which most tests apply their fault.
	testCell routing.CellID = 1
	// conditionTimeout passes in simulated time.
	conditionTimeout = time.Minute
)

// testRegion runs real nodes on simulated time, disks and network. Every data cell
// is on nodes a, b and c, and a leads first. The map puts the control cell on node
// w, where it never runs: these tests recover without it, and w is only a witness.
type testRegion struct {
	t          *testing.T
	id         string
	network    *faultnet.Network
	a, b, c, w *testMachine
	// spares host no replica. The first letter of a name determines the rack.
	spares []*testMachine
	// zonesByRack is nil for a region without zones.
	zonesByRack map[string]string
	routingMap  *routing.Map
	client      *client.Client
	// initialSettings, if set, configure the region and its cells in initialize.
	initialSettings *peerpb.ControlState
}

// testMachine outlives the node processes that run on it.
type testMachine struct {
	region  *testRegion
	name    string
	address string
	disk    *testDisk
	// config holds optional settings for the next start.
	config Config
	// node is nil while the machine is off.
	node     *Node
	endpoint *faultnet.Endpoint
}

func runInRegion(t *testing.T, cellCount int, test func(*testing.T, *testRegion)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		region := newTestRegion(t)
		region.startAll()
		region.initialize(cellCount)
		region.startUsingJournals()
		test(t, region)
	})
}

func newTestRegion(t *testing.T) *testRegion {
	r := &testRegion{t: t, id: "test-region", network: faultnet.New(1, 100*time.Microsecond)}
	r.a, r.b, r.c, r.w = r.newMachine("a"), r.newMachine("b"), r.newMachine("c"), r.newMachine("w")
	return r
}

func (r *testRegion) newMachine(name string) *testMachine {
	machine := &testMachine{region: r, name: name, address: name + ":1"}
	machine.wipeDisk()
	r.t.Cleanup(machine.powerOff)
	return machine
}

func (r *testRegion) listMachines() []*testMachine {
	return append([]*testMachine{r.a, r.b, r.c, r.w}, r.spares...)
}

func (r *testRegion) startAll() {
	for _, machine := range r.listMachines() {
		machine.start()
	}
}

func (m *testMachine) start() { require.NoError(m.region.t, m.tryStart()) }

func (m *testMachine) tryStart() (err error) {
	config := m.config
	config.Name, config.Rack, config.DataDirectory = m.name, m.describe().Rack, "/data"
	config.Zone = m.describe().Zone
	config.ListenAddress, config.AdvertiseAddress = m.address, cmp.Or(config.AdvertiseAddress, m.address)
	host, _, _ := strings.Cut(m.address, ":")
	m.endpoint = m.region.network.NewEndpoint(host)
	config.FS, config.Network = m.disk, m.endpoint
	config.CacheSizeBytes, config.Logger = 8<<20, slog.New(slog.NewTextHandler(m.region.t.Output(), nil))
	m.node, err = Start(config)
	return err
}

// powerOff loses unsynced writes. Isolating the node first keeps it from
// acknowledging a write that the copy of its disk lacks.
func (m *testMachine) powerOff() {
	if m.node == nil {
		return
	}
	m.endpoint.PowerOff()
	m.disk = m.disk.copySyncedData()
	require.NoError(m.region.t, m.node.Close())
	m.node = nil
}

// isolate discards everything that the machine sends or is sent, until reconnect is called.
func (m *testMachine) isolate() (reconnect func()) {
	network := m.region.network
	for _, other := range m.region.listMachines() {
		link := faultnet.Link{From: m.name, To: other.name}
		network.SetConditions(link, faultnet.Conditions{Blocked: true})
		network.SetConditions(link.Reverse(), faultnet.Conditions{Blocked: true})
	}
	return func() {
		network.ResetConnections(m.name, []string{"a", "b", "c", "w"})
		network.Heal()
	}
}

func (m *testMachine) wipeDisk() { m.disk = newTestDisk(vfs.NewCrashableMem()) }

func (m *testMachine) describe() routing.Node {
	rack := m.name[:1]
	return routing.Node{Name: m.name, Rack: "rack-" + rack, Zone: m.region.zonesByRack[rack], Address: m.address}
}

// findReplica returns nil if the node has no replica of the cell.
func (m *testMachine) findReplica(id routing.CellID) *peerpb.ReplicaReport {
	reports := m.node.Report().Replicas
	index := slices.IndexFunc(reports, func(report *peerpb.ReplicaReport) bool { return report.CellId == uint32(id) })
	if index >= 0 {
		return reports[index]
	}
	return nil
}

func (m *testMachine) waitForState(id routing.CellID, expected peerpb.ReplicaReport_State) {
	m.region.t.Helper()
	m.region.waitUntil(fmt.Sprintf("%s on %s is %s", id, m.name, expected), func() bool {
		return m.findReplica(id).GetState() == expected
	})
}

func (m *testMachine) listDirectory(path string) []string {
	names, _ := m.disk.List(path) // A missing directory counts as empty.
	slices.Sort(names)
	return names
}

func (r *testRegion) initialize(cellCount int) {
	hasher := routingtest.NewHasher(r.t, routing.MaxShardsPerAccount)
	cells := []routing.Cell{{ID: routing.ControlCell, Nodes: []string{"w"}}}
	for id := range routing.CellID(cellCount) {
		cells = append(cells, routing.Cell{ID: id + 1, Nodes: []string{"a", "b", "c"}})
	}
	settings, err := r.initialSettings.MarshalVT()
	require.NoError(r.t, err)
	routingMap, err := routing.NewMap(routing.MapConfig{
		RegionID: r.id, Version: routing.Version{ControlEpoch: 1, Sequence: 1}, Hasher: hasher,
		Nodes: r.describeNodes(), Cells: cells, Routes: routing.InitialRoutes(cellCount), ControlBackup: settings,
	})
	require.NoError(r.t, err)
	r.routingMap = routingMap
	r.pushMap(r.listMachines()...)
	for route := range r.routingMap.Routes() {
		r.bootstrapCell(route)
	}
	r.waitUntilHealthy()
	r.connectClient()
	for _, dataCell := range r.routingMap.DataCells() {
		_, err := r.client.CreateBucket(r.t.Context(), &cellindexv1.CreateBucketRequest{
			Account: testAccount,
			Bucket:  r.findBucket(dataCell.ID),
		})
		require.NoError(r.t, err)
	}
}

func (r *testRegion) describeNodes() (nodes []routing.Node) {
	for _, machine := range r.listMachines() {
		nodes = append(nodes, machine.describe())
	}
	return nodes
}

func (r *testRegion) pushMap(machines ...*testMachine) {
	for _, machine := range machines {
		_, err := (&nodeService{node: machine.node}).PushRoutingMap(r.t.Context(), &cellindexv1.RoutingMapUpdate{
			Full: r.routingMap.Proto(),
		})
		require.NoError(r.t, err)
	}
}

func (r *testRegion) bootstrapCell(route routing.Route) {
	var members []*peerpb.Member
	for _, node := range r.routingMap.CellNodes(route.Cell) {
		members = append(members, &peerpb.Member{Node: node.Name, Rack: node.Rack, Address: node.Address})
	}
	effects, err := cell.InitialEffects(route.Cell, time.Hour, route.Span)
	require.NoError(r.t, err)
	if retention := r.initialSettings.GetRetention(); retention != nil {
		require.NoError(r.t, cell.WriteRetention(&effects, retention))
	}
	descriptor := replica.NewDescriptor(route.Cell, members...)
	if r.initialSettings != nil {
		descriptor.ProtocolVersion = peerpb.MinProtocol
	}
	request := &peerpb.BootstrapReplicaRequest{
		RegionId:       r.routingMap.RegionID(),
		Cell:           descriptor,
		InitialEffects: effects,
	}
	for _, machine := range []*testMachine{r.a, r.b, r.c} {
		_, err := (&nodeService{node: machine.node}).BootstrapReplica(r.t.Context(), request.CloneVT())
		require.NoError(r.t, err)
	}
}

func (r *testRegion) connectClient() {
	connected, err := client.New(r.t.Context(), client.Config{
		Endpoints: []string{r.w.address},
		Network:   r.network.NewEndpoint("client"),
	})
	require.NoError(r.t, err)
	r.t.Cleanup(func() { require.NoError(r.t, connected.Close()) })
	r.client = connected
}

// findBucket returns the name of a bucket that a cell owns.
func (r *testRegion) findBucket(id routing.CellID) string {
	for i := 0; ; i++ {
		name := fmt.Sprint("bucket-", i)
		if r.routingMap.Lookup(r.routingMap.Hasher().Key(testAccount, name).Start()).Cell == id {
			return name
		}
	}
}

func (r *testRegion) putObject(id routing.CellID, key string) error {
	ctx, cancel := context.WithTimeout(r.t.Context(), 10*time.Second)
	defer cancel()
	_, err := r.client.PutObject(ctx, &cellindexv1.PutObjectRequest{
		Account:  testAccount,
		Bucket:   r.findBucket(id),
		Key:      key,
		Size:     1,
		Etag:     "etag",
		Location: []byte(rand.Text()),
	})
	return err
}

func (r *testRegion) requireKeys(id routing.CellID, expected ...string) {
	r.t.Helper()
	response, err := r.client.ListObjects(r.t.Context(), &cellindexv1.ListObjectsRequest{
		Account: testAccount,
		Bucket:  r.findBucket(id),
	})
	require.NoError(r.t, err)
	var actual []string
	for _, object := range response.Objects {
		actual = append(actual, object.Key)
	}
	require.ElementsMatch(r.t, expected, actual)
}

func (r *testRegion) getStatus() *cellindexv1.RegionStatus {
	reports := status.Reports{}
	for _, machine := range r.listMachines() {
		if machine.node != nil {
			reports[machine.name] = machine.node.Report()
		}
	}
	return status.Evaluate(r.routingMap, reports)
}

func (r *testRegion) waitUntil(description string, condition func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(conditionTimeout); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("timeout while waiting until %s; cells: %v", description, r.getStatus().Cells)
		}
	}
}

func (r *testRegion) waitUntilHealthy() {
	r.t.Helper()
	r.waitUntil("every cell has exactly three healthy voters", func() bool {
		return !slices.ContainsFunc(r.getStatus().Cells, func(actual *cellindexv1.CellStatus) bool {
			return actual.HealthyVoterCount != 3 || len(actual.Replicas) != 3
		})
	})
}

// waitForRebuild waits until a later replica has replaced the original one on
// machine, and checks that its data equals that of the others.
func (r *testRegion) waitForRebuild(machine *testMachine, id routing.CellID) {
	r.t.Helper()
	r.waitUntil("the node has a new replica", func() bool { return machine.findReplica(id).GetReplicaId() > 3 })
	r.waitUntilHealthy()
	r.waitUntil("the old files are deleted", func() bool {
		return len(machine.listDirectory("/data/replicas")) == len(r.routingMap.DataCells())
	})
	require.True(r.t, r.scrubCell(id).Consistent)
}

func (r *testRegion) scrubCell(id routing.CellID) *cellindexv1.ScrubCellResponse {
	response, err := (&recoveryService{node: r.w.node}).ScrubCell(
		r.t.Context(),
		&cellindexv1.ScrubCellRequest{Cell: id.String()},
	)
	require.NoError(r.t, err)
	return response
}

func (r *testRegion) findMachine(name string) *testMachine {
	machines := r.listMachines()
	return machines[slices.IndexFunc(machines, func(machine *testMachine) bool { return machine.name == name })]
}

func (r *testRegion) findLeader(id routing.CellID) *replica.Replica {
	return r.findMachine(r.getStatus().Cells[id-1].Leader).node.host.FindReplica(id)
}

func (r *testRegion) listProblemCodes() (codes []string) {
	for _, problem := range r.getStatus().Problems {
		codes = append(codes, problem.Code)
	}
	return codes
}
