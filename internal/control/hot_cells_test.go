package control

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/controltest"
)

var (
	// smallMachine is 60% busy with 330 calls/s.
	smallMachine  = controltest.Machine{CoreCount: 1, CoreSpeed: 1, Concavity: 0.77}
	mixedTopology = topology{
		nodeCount: 18, strongNodeCount: 3, rackCount: 6, cellCount: 24,
		machine: smallMachine, copyDuration: 8 * time.Second,
	}
)

// listCellsOnWeakNodes returns the data cells that have no replica on a strong node.
func (r *testRegion) listCellsOnWeakNodes() (ids []routing.CellID) {
	for _, cell := range r.ListCells()[1:] {
		if len(subtract(listVoterNodes(cell), r.listStrongNodes())) == r.replicaCount {
			ids = append(ids, routing.CellID(cell.CellId))
		}
	}
	return ids
}

// setCallRates spreads regionRate evenly, and adds each of bucketRates to the cell with its index.
func (r *testRegion) setCallRates(regionRate float64, cells []routing.CellID, bucketRates ...float64) {
	cellRate := regionRate / float64(r.cellCount)
	for index := range r.cellCount {
		r.SetCallRate(routing.CellID(index+1), cellRate)
	}
	for index, bucketRate := range bucketRates {
		r.SetCallRate(cells[index], cellRate+bucketRate)
	}
}

func (r *testRegion) listStrongNodes() []string {
	var nodes []string
	for index := r.nodeCount - r.strongNodeCount; index < r.nodeCount; index++ {
		nodes = append(nodes, formatNodeName(index))
	}
	return nodes
}

func (r *testRegion) waitUntilStrongNodeLeads(id routing.CellID) {
	r.t.Helper()
	r.waitUntil("a strong node leads "+id.String(), func() bool {
		return slices.Contains(r.listStrongNodes(), r.ListCells()[id].Leader)
	})
}

// waitUntilOnStrongNodes also checks the overlap limit at every poll.
func (r *testRegion) waitUntilOnStrongNodes(id routing.CellID) {
	r.t.Helper()
	r.waitUntil(id.String()+" is on strong nodes", func() bool {
		require.Equal(r.t, 1, r.getMaxOverlap())
		return len(subtract(listVoterNodes(r.ListCells()[id]), r.listStrongNodes())) == 0
	})
}

func TestHotCellShedsLeadersAndThenMovesToTheStrongNodes(t *testing.T) {
	runInRegion(t, mixedTopology, checkHotCellRelief)
}

func checkHotCellRelief(t *testing.T, r *testRegion) {
	cells := r.listCellsOnWeakNodes()
	r.setCallRates(0, nil)
	time.Sleep(minLeadershipAge)
	startTime, hotNodes := time.Now(), listVoterNodes(r.ListCells()[cells[0]])
	r.setCallRates(67*float64(r.cellCount), cells, 5000)
	r.waitUntil("a copy starts", func() bool { return r.Statistics().CopyCount > 0 })
	require.Empty(t, r.listCells(func(cell controltest.CellState) bool {
		return cell.CellId > 0 && cell.CellId != uint32(cells[0]) && slices.Contains(hotNodes, cell.Leader)
	}))

	r.waitUntilStrongNodeLeads(cells[0])
	require.Less(t, time.Since(startTime), 3*r.copyDuration)
	r.waitUntilOnStrongNodes(cells[0])
	require.Less(t, time.Since(startTime), time.Minute)
	r.requireNoOscillation()
}

func TestStrongNodeLeadsAHotCellAsSoonAsItVotes(t *testing.T) {
	runInRegion(t, mixedTopology, func(t *testing.T, r *testRegion) {
		cells, strong := r.listCellsOnWeakNodes(), r.listStrongNodes()
		r.SetMachine(controltest.Machine{CoreCount: 4, CoreSpeed: 1, DeclinesLeadership: true}, strong...)
		r.setCallRates(1000, cells, 13_000)
		r.waitUntil("a strong node votes", func() bool {
			r.ReelectLeaders()
			return len(subtract(listVoterNodes(r.ListCells()[cells[0]]), strong)) < r.replicaCount
		})
		time.Sleep(minUrgentLeadershipAge + 2*minRoundInterval)
		require.Contains(t, strong, r.ListCells()[cells[0]].Leader)
	})
}

func TestHotCellReplacesItsLaggingVoterFirst(t *testing.T) {
	runInRegion(t, mixedTopology, func(t *testing.T, r *testRegion) {
		cells, lagging := r.listCellsOnWeakNodes(), smallMachine
		lagging.IsLagging = true
		laggingNode := listVoterNodes(r.ListCells()[cells[0]])[2]
		r.SetMachine(lagging, laggingNode)
		r.setCallRates(1000, cells, 5000)
		r.waitUntil("the cell has a learner", func() bool { return hasLearner(r.ListCells()[cells[0]]) })
		cell := r.ListCells()[cells[0]]
		require.Equal(t, laggingNode, cell.FindMember(cell.Replacement.OldReplicaId).Node)
	})
}

func (r *testRegion) listCellsForBucketMoves() []routing.CellID {
	listCells := func(_ context.Context, l *leader) (*[]routing.CellID, error) {
		return new(l.buckets.listOverloadedCells()), nil
	}
	cells, err := runCommand(r.t.Context(), r.controller, listCells)
	require.NoError(r.t, err)
	return *cells
}

func TestBucketsLeaveTheHottestCellFirstAndOnlyIfNoReplicaCanMove(t *testing.T) {
	for strongNodeCount, expected := range map[int][]int{0: {1, 0}, 6: nil} {
		t.Run(fmt.Sprint(strongNodeCount, " strong nodes"), func(t *testing.T) {
			shape := mixedTopology
			shape.strongNodeCount, shape.copyDuration = strongNodeCount, time.Minute
			runInRegion(t, shape, func(t *testing.T, r *testRegion) {
				cells := r.listCellsOnWeakNodes()
				hotNodes := listVoterNodes(r.ListCells()[cells[0]])
				cells = append(cells[:1], slices.DeleteFunc(cells[1:], func(id routing.CellID) bool {
					return len(union(hotNodes, listVoterNodes(r.ListCells()[id]))) < 2*r.replicaCount
				})...)
				r.setCallRates(1000, cells, 5000, 9000)
				time.Sleep(30 * time.Second)
				var actual []int
				for _, id := range r.listCellsForBucketMoves() {
					actual = append(actual, slices.Index(cells, id))
				}
				require.Equal(t, expected, actual)
			})
		})
	}
}
