// Package simulation runs the production code of a whole region in one test
// process, on a simulated clock (testing/synctest), network (faultnet) and file
// system (faultfs).
//
// A seed determines the faults, the workload and the distribution of latencies.
// It does not determine the order in which the Go runtime schedules goroutines,
// so a failing seed may need several runs to fail again.
package simulation

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/faultnet"
)

// All durations in this package are simulated time.
const (
	networkLatency = time.Millisecond
	// RecoveryTimeout is the promised bound on a cold restart.
	RecoveryTimeout = 90 * time.Second
	pollInterval    = 200 * time.Millisecond
	statusTimeout   = 5 * time.Second

	controlNodeCount = 3
)

// Config is the shape of a region. Zero counts select one cell of three replicas
// on three data nodes. Every data node has its own rack.
type Config struct {
	Seed                               uint64
	NodeCount, CellCount, ReplicaCount int
	// ZoneCount zones, if any, take the racks round-robin.
	ZoneCount int
	// StartsAtProtocolV4 keeps the data cells at that version until Region.FinishUpgrade. It needs three data nodes.
	StartsAtProtocolV4 bool
}

// Region is a simulated region. Its methods and those of its machines fail the
// test on an error, so only the test's goroutine may call them.
type Region struct {
	Network *faultnet.Network
	// Random is the seeded source for the test's own choices.
	Random *rand.Rand
	// Machines holds the data nodes' machines, then those of the control-only nodes.
	Machines []*Machine
	// FinishUpgrade is set only with Config.StartsAtProtocolV4.
	FinishUpgrade func()

	t      *testing.T
	config Config
	logger *slog.Logger
	// pool belongs to the operator, whose host is never partitioned.
	pool *transport.Pool
}

// Run calls test with a healthy region. A goroutine that outlives the region
// fails the test.
func Run(t *testing.T, config Config, test func(*testing.T, *Region)) {
	synctest.Test(t, func(t *testing.T) { test(t, startRegion(t, config)) })
}

// startRegion gives each region a network of its own.
func startRegion(t *testing.T, config Config) *Region {
	config.CellCount, config.ReplicaCount = cmp.Or(config.CellCount, 1), cmp.Or(config.ReplicaCount, 3)
	config.NodeCount = cmp.Or(config.NodeCount, config.ReplicaCount)
	r := &Region{
		Network: faultnet.New(config.Seed, networkLatency),
		Random:  rand.New(rand.NewPCG(config.Seed, 1)),
		t:       t,
		config:  config,
		logger:  slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	r.pool = r.newPool(r.newEndpoint("operator"))
	for i := range config.NodeCount {
		r.addMachine(&Machine{
			Name: fmt.Sprint("node-", i+1), rack: fmt.Sprint("rack-", i+1),
		})
	}
	for i := range controlNodeCount {
		r.addMachine(&Machine{
			Name: fmt.Sprint("control-", i+1), rack: fmt.Sprint("rack-", i+1), isControlOnly: true,
		})
	}
	r.StartAll()
	r.initialize()
	return r
}

func (r *Region) newEndpoint(host string) *faultnet.Endpoint {
	endpoint := r.Network.NewEndpoint(host)
	r.t.Cleanup(endpoint.Close)
	return endpoint
}

func (r *Region) newPool(endpoint *faultnet.Endpoint) *transport.Pool {
	pool := transport.NewPool(transport.Dialer{Network: endpoint})
	r.t.Cleanup(pool.Close)
	return pool
}

func (r *Region) addMachine(machine *Machine) {
	machine.region, machine.zone = r, devcluster.Layout{ZoneCount: r.config.ZoneCount}.FindZone(machine.rack)
	machine.WipeDisk()
	r.Machines = append(r.Machines, machine)
	r.t.Cleanup(machine.Kill)
}

func (r *Region) initialize() {
	request := &cellindexv1.InitializeRegionRequest{
		Addresses:                     r.listAddresses(),
		CellCount:                     uint32(r.config.CellCount),
		ReplicaCount:                  uint32(r.config.ReplicaCount),
		ShardsPerAccount:              2,
		GarbageGracePeriodNanoseconds: int64(time.Millisecond),
	}
	if r.config.StartsAtProtocolV4 {
		r.initializeAtProtocolV4(request)
		return
	}
	_, err := cellindexv1.NewBootstrapServiceClient(r.Connect(r.Machines[0])).InitializeRegion(r.t.Context(), request)
	require.NoError(r.t, err)
	r.WaitUntilHealthy()
}

func (r *Region) listAddresses() (addresses []string) {
	for _, machine := range r.Machines {
		addresses = append(addresses, machine.getAddress())
	}
	return addresses
}

// DataMachines returns the machines that host replicas of data cells.
func (r *Region) DataMachines() []*Machine { return r.Machines[:r.config.NodeCount] }

// ControlMachines returns the machines of the control-only nodes.
func (r *Region) ControlMachines() []*Machine { return r.Machines[r.config.NodeCount:] }

// FindMachine returns the machine of the node called name.
func (r *Region) FindMachine(name string) *Machine {
	index := slices.IndexFunc(r.Machines, func(machine *Machine) bool { return machine.Name == name })
	require.NotEqual(r.t, -1, index, "no machine is called %q", name)
	return r.Machines[index]
}

// StartAll starts every machine that is not running.
func (r *Region) StartAll() {
	for _, machine := range r.Machines {
		machine.Start()
	}
}

// NewClient returns a client on a host of its own, with no cached routing map.
func (r *Region) NewClient(host string) *client.Client {
	return r.connectClient(r.newEndpoint(host), client.Config{Endpoints: r.listAddresses()})
}

func (r *Region) connectClient(endpoint *faultnet.Endpoint, config client.Config) *client.Client {
	config.Network, config.Logger = endpoint, r.logger
	connected, err := client.New(r.t.Context(), config)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { connected.Close() })
	return connected
}

// Connect returns the operator's connection to the node on machine.
func (r *Region) Connect(machine *Machine) *grpc.ClientConn {
	connection, err := r.pool.Get(machine.getAddress())
	require.NoError(r.t, err)
	return connection
}

// ConnectToControl returns the operator's connection to the control cell's leader, once there is one.
func (r *Region) ConnectToControl() *grpc.ClientConn {
	r.t.Helper()
	return r.Connect(r.findControlLeader())
}

func (r *Region) findControlLeader() *Machine {
	r.t.Helper()
	status := r.WaitUntil("the control cell serves", func(status *cellindexv1.RegionStatus) bool {
		return status.Control.Serving
	})
	return r.FindMachine(status.Control.Leader)
}

// WaitUntil returns the first status that satisfies condition, within RecoveryTimeout.
func (r *Region) WaitUntil(
	description string, condition func(*cellindexv1.RegionStatus) bool,
) *cellindexv1.RegionStatus {
	r.t.Helper()
	for deadline := time.Now().Add(RecoveryTimeout); ; time.Sleep(pollInterval) {
		status, err := r.fetchStatus()
		if err == nil && condition(status) {
			return status
		}
		if time.Now().After(deadline) {
			r.t.Fatalf("timeout while waiting until %s: error %v, problems %v, cells %v",
				description, err, status.GetProblems(), status.GetCells())
		}
	}
}

func (r *Region) fetchStatus() (*cellindexv1.RegionStatus, error) {
	ctx, cancel := context.WithTimeout(r.t.Context(), statusTimeout)
	defer cancel()
	// Control nodes come last, and directed faults rarely cut them off.
	observer := r.Machines[0]
	for _, machine := range r.Machines {
		if machine.IsRunning() && !machine.isCutOff {
			observer = machine
		}
	}
	return cellindexv1.NewStatusServiceClient(r.Connect(observer)).GetStatus(ctx, &cellindexv1.GetStatusRequest{})
}

// WaitUntilHealthy waits until every cell has all its voters healthy and no learner.
func (r *Region) WaitUntilHealthy() {
	r.t.Helper()
	r.WaitUntil("every cell is fully replicated", func(status *cellindexv1.RegionStatus) bool {
		return hasOnlyHealthyVoters(status.Control, max(controlNodeCount, len(status.Control.Voters))) &&
			!slices.ContainsFunc(status.Cells, func(cell *cellindexv1.CellStatus) bool {
				return !hasOnlyHealthyVoters(cell, r.config.ReplicaCount)
			})
	})
}

func hasOnlyHealthyVoters(cell *cellindexv1.CellStatus, voterCount int) bool {
	return cell.Serving && int(cell.HealthyVoterCount) == voterCount && len(cell.Replicas) == voterCount
}

// WaitForCell returns the status of a data cell once it serves.
func (r *Region) WaitForCell(id routing.CellID) *cellindexv1.CellStatus {
	r.t.Helper()
	isServing := func(cell *cellindexv1.CellStatus) bool { return cell.Id == id.String() && cell.Serving }
	status := r.WaitUntil(id.String()+" serves", func(status *cellindexv1.RegionStatus) bool {
		return slices.ContainsFunc(status.Cells, isServing)
	})
	return status.Cells[slices.IndexFunc(status.Cells, isServing)]
}

// WaitForVoters returns the machines of a data cell's voters once it serves, the
// leader's first.
func (r *Region) WaitForVoters(id routing.CellID) []*Machine {
	r.t.Helper()
	cell := r.WaitForCell(id)
	voters := []*Machine{r.FindMachine(cell.Leader)}
	for _, name := range cell.Voters {
		if name != cell.Leader {
			voters = append(voters, r.FindMachine(name))
		}
	}
	return voters
}
