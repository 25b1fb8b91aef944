package control

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/balancer"
	"github.com/vokara/cellindex/internal/control/capacity"
	"github.com/vokara/cellindex/internal/control/controltest"
	"github.com/vokara/cellindex/internal/control/placement"
)

var (
	quarterTopology = topology{nodeCount: 12, rackCount: 6, cellCount: 32}
	standardMachine = controltest.Machine{CoreCount: 4, CoreSpeed: 1}
)

// startLoad gives every node standardMachine, and every data cell callsPerSecond.
func (r *testRegion) startLoad(callsPerSecond float64) {
	r.SetMachine(standardMachine, r.ListNodeNames()...)
	time.Sleep(time.Minute)
	for index := range r.cellCount {
		r.SetCallRate(routing.CellID(index+1), callsPerSecond)
	}
}

func (r *testRegion) getMaxDemand() (maxDemand float64) {
	for _, name := range r.ListNodeNames() {
		if r.DescribeNode(name).Running {
			maxDemand = max(maxDemand, r.GetDemand(name))
		}
	}
	return maxDemand
}

// countActions returns the transfers and copies of the next period.
func (r *testRegion) countActions(period time.Duration) (transferCount, copyCount int) {
	before := r.Statistics()
	time.Sleep(period)
	after := r.Statistics()
	transferCount, copyCount = after.TransferCount-before.TransferCount, after.CopyCount-before.CopyCount
	r.t.Logf("%v: %d transfers, %d copies, highest demand %.2f", period, transferCount, copyCount, r.getMaxDemand())
	return transferCount, copyCount
}

// requireNoOscillation allows a rare action, because the measurements are noisy.
func (r *testRegion) requireNoOscillation() {
	r.countActions(2 * time.Minute)
	transferCount, copyCount := r.countActions(3 * time.Minute)
	require.LessOrEqual(r.t, transferCount, 3)
	require.LessOrEqual(r.t, copyCount, 1)
}

func TestLeadersLeaveSlowMachinesAndHotNodesWithinSeconds(t *testing.T) {
	runInRegion(t, quarterTopology, func(t *testing.T, r *testRegion) {
		r.startLoad(2000)
		r.SetMachine(controltest.Machine{CoreCount: 4, CoreSpeed: 0.5}, r.ListNodeNames("rack-1", "rack-2")...)
		r.SetCallRate(1, 11_000)
		r.countActions(0)
		require.Greater(t, r.getMaxDemand(), 1.0)
		r.countActions(10 * time.Second)
		require.Less(t, r.getMaxDemand(), 0.9)
		r.requireNoOscillation()
		require.Less(t, r.getMaxDemand(), 0.9)
	})
}

func TestLeadersLeaveAMachineThatAnotherProcessSaturatesUnlessPaused(t *testing.T) {
	runInRegion(t, quarterTopology, func(t *testing.T, r *testRegion) {
		r.startLoad(2300)
		r.requireNoOscillation()
		r.updateAutomation(&cellindexv1.Automation{Paused: new(true)})
		r.SetMachine(controltest.Machine{CoreCount: 4, CoreSpeed: 1, ExternalUtilization: 0.7}, "node-07")
		transferCount, copyCount := r.countActions(time.Minute)
		require.Zero(t, transferCount+copyCount)
		require.Greater(t, r.getMaxDemand(), 1.0)

		r.updateAutomation(&cellindexv1.Automation{Paused: new(false)})
		r.countActions(10 * time.Second)
		require.Less(t, r.getMaxDemand(), 0.95)
		r.requireNoOscillation()
	})
}

func TestIntermittentLoadOnMachinesWithFlatUtilizationCausesFewActions(t *testing.T) {
	runInRegion(t, quarterTopology, func(t *testing.T, r *testRegion) {
		r.startLoad(0)
		random, before := rand.New(rand.NewPCG(1, 1)), r.Statistics()
		for range 14 {
			for _, name := range r.ListNodeNames() {
				stolenFraction := 0.3 * random.Float64()
				r.SetMachine(controltest.Machine{CoreCount: 4, CoreSpeed: 1 - stolenFraction, Concavity: 0.6}, name)
			}
			for index := range r.cellCount {
				r.SetCallRate(routing.CellID(index+1), 500+5000/float64(index+1))
			}
			r.countActions(11 * time.Second)
			for index := range r.cellCount {
				r.SetCallRate(routing.CellID(index+1), 0)
			}
			time.Sleep(2 * time.Second)
		}
		require.LessOrEqual(t, r.Statistics().TransferCount-before.TransferCount, r.cellCount/4)
		require.Equal(t, before.CopyCount, r.Statistics().CopyCount)
	})
}

func TestNodeThatDeclinesLeadershipReceivesNone(t *testing.T) {
	runInRegion(t, topology{nodeCount: 3, rackCount: 3, cellCount: 6}, func(t *testing.T, r *testRegion) {
		isLedByNode := func(cell controltest.CellState) bool { return cell.Leader == "node-03" }
		r.SetMachine(controltest.Machine{DeclinesLeadership: true}, "node-03")
		r.requireAccepted(maintenance, "node-03")
		r.releaseNodes(maintenance, "node-03")
		time.Sleep(time.Minute)
		require.Empty(t, r.listCells(isLedByNode))
		r.SetMachine(controltest.Machine{}, "node-03")
		r.waitUntil("the node leads", func() bool { return len(r.listCells(isLedByNode)) > 0 })
	})
}

func TestLeadersAreNotBalancedWhileAllDisksAreSlow(t *testing.T) {
	runInRegion(t, topology{nodeCount: 3, rackCount: 3, cellCount: 6}, func(t *testing.T, r *testRegion) {
		nodes := []string{"node-01", "node-02", "node-03"}
		r.SetMachine(controltest.Machine{CallDelay: time.Second}, nodes...)
		r.requireAccepted(maintenance, "node-03")
		r.releaseNodes(maintenance, "node-03")
		transferCount, _ := r.countActions(time.Minute)
		require.Zero(t, transferCount)
		r.SetMachine(controltest.Machine{}, nodes...)
		transferCount, _ = r.countActions(time.Minute)
		require.Positive(t, transferCount)
	})
}

func TestNewLeaderKeepsItsLeadershipAtFirst(t *testing.T) {
	runInRegion(t, topology{nodeCount: 6, rackCount: 3, cellCount: 12}, func(t *testing.T, r *testRegion) {
		r.startLoad(1000)
		r.SetMachine(controltest.Machine{CoreCount: 1, CoreSpeed: 1}, "node-06")
		r.ReelectLeaders()
		transferCount, _ := r.countActions(minLeadershipAge - time.Second)
		require.Zero(t, transferCount)
		transferCount, _ = r.countActions(2 * time.Second)
		require.Positive(t, transferCount)
	})
}

func TestRefusedTransfersBackOff(t *testing.T) {
	runInRegion(t, topology{nodeCount: 6, rackCount: 3, cellCount: 12}, func(t *testing.T, r *testRegion) {
		r.SetMachine(controltest.Machine{IsRefusedAsLeader: true}, "node-06")
		r.StopNodes("node-06")
		time.Sleep(time.Second)
		r.startNodes("node-06")
		attemptCount, _ := r.countActions(2 * time.Minute)
		require.Positive(t, attemptCount)
		attemptCount, _ = r.countActions(3 * time.Minute)
		require.LessOrEqual(t, attemptCount, 4)
	})
}

func TestLeaderBalancerCountsTheWorkOfRunningMovesAtTheirDestination(t *testing.T) {
	l := newMoveLeader(t)
	span := routing.SingleKeySpan(routing.Key{1}).Proto()
	bucket := &peerpb.BucketLoad{Bucket: &peerpb.BucketSize{RoutingKey: span.First}, WritesPerSecond: 100}
	load := &peerpb.CellLoad{BusiestBuckets: []*peerpb.BucketLoad{bucket}}
	l.findCell(1).Leader = &peerpb.ReplicaReport{Cell: &peerpb.CellReport{Load: load}}
	l.state.Moves = []*cellindexv1.Move{
		{State: cellindexv1.Move_COPYING, Span: span, Source: "cell-001", Destination: "cell-002"},
		{State: cellindexv1.Move_SUCCEEDED, Span: span, Source: "cell-001", Destination: "cell-003"},
	}
	expected := map[string]placement.Work{"cell-002": capacity.EstimateBucketWork(bucket)}
	require.Equal(t, expected, l.leaders.sumIncomingWork())
}

func TestOperatorsCellChangeReplacesThoseOfTheBalancer(t *testing.T) {
	runInRegion(t, quarterTopology, func(t *testing.T, r *testRegion) {
		r.updateAutomation(&cellindexv1.Automation{Paused: new(true)})
		startDedicatedCell := func(ctx context.Context, l *leader) (*peerpb.ControlState, error) {
			err := l.resizer.startDedicatedCell(ctx, l.findCell(1), balancer.Bucket{Account: "acme", Name: "hot"})
			return l.state, err
		}
		_, err := runCommand(t.Context(), r.controller, startDedicatedCell)
		require.NoError(t, err)
		state, err := runCommand(t.Context(), r.controller, startDedicatedCell)
		require.NoError(t, err)
		require.Len(t, state.PendingCells, 2)

		request := r.newRequest(cellindexv1.Operation_ADD_CELLS)
		request.CellCount = 1
		_, err = r.controller.StartOperation(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, cellindexv1.Operation_CANCELED, r.findOperation(state.Operations[0].Id).State)
		require.Equal(t, cellindexv1.Operation_CANCELED, r.findOperation(state.Operations[1].Id).State)
		_, err = runCommand(t.Context(), r.controller, startDedicatedCell)
		require.ErrorContains(t, err, request.Id+" must finish first")
	})
}
