package control

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const propertyStepCount = 30

func TestGuardUnderRandomFailuresAndCommands(t *testing.T) { checkGuardProperty(t, 5) }

// checkGuardProperty checks, against the true state of the simulated cells, that:
//
//   - after an accepted request, every cell on its nodes has a running majority
//     outside all nodes that may be stopped;
//   - a refusal leaves no operation and no permit;
//   - every cell keeps the rule for racks and zones, and its number of voters;
//   - once failures end, every operation finishes and no permit remains.
func checkGuardProperty(t *testing.T, seedCount uint64) {
	for index := range 2 * seedCount {
		seed, hasZones := index/2, index%2 == 1
		t.Run(fmt.Sprintf("seed=%d,zones=%t", seed, hasZones), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			shape := topology{
				rackCount:    3 + random.IntN(4),
				nodeCount:    9 + random.IntN(8),
				cellCount:    2 + random.IntN(8),
				replicaCount: 3 + 2*random.IntN(2),
			}
			if hasZones {
				shape.rackCount += random.IntN(4)
				shape.zoneCount = 3 + random.IntN(min(2, shape.rackCount-2))
			}
			runInRegion(t, shape, func(_ *testing.T, r *testRegion) {
				run := &propertyRun{
					testRegion:     r,
					random:         random,
					acceptedNodes:  map[cellindexv1.Operation_Kind][]string{},
					maintenanceIDs: map[string]string{},
				}
				steps := []func(){
					run.sendConcurrentRequests,
					run.sendConcurrentRequests,
					run.releaseSomeNodes,
					run.failSomeNodes,
					run.startAllNodes,
					r.replaceLeader,
				}
				for range propertyStepCount {
					steps[random.IntN(len(steps))]()
					time.Sleep(time.Duration(random.Int64N(int64(2 * minRoundInterval))))
					run.requireFullCells()
				}
				run.requireConvergence()
			})
		})
	}
}

type propertyRun struct {
	*testRegion
	random *rand.Rand
	// acceptedNodes holds, by kind, the nodes that were accepted and not released since.
	acceptedNodes map[cellindexv1.Operation_Kind][]string
	// maintenanceIDs holds the latest accepted maintenance of each node.
	maintenanceIDs map[string]string
}

// chooseNodes returns a zone, a rack or up to four nodes.
func (p *propertyRun) chooseNodes() []string {
	if p.zoneCount > 0 && p.random.IntN(4) == 0 {
		return p.ListNodeNames(fmt.Sprint("zone-", 1+p.random.IntN(p.zoneCount)))
	}
	if p.random.IntN(4) == 0 {
		return p.ListNodeNames(fmt.Sprint("rack-", 1+p.random.IntN(p.rackCount)))
	}
	var nodes []string
	for range 1 + p.random.IntN(4) {
		nodes = union(nodes, []string{formatNodeName(p.random.IntN(p.nodeCount))})
	}
	return nodes
}

func (p *propertyRun) failSomeNodes() { p.StopNodes(p.chooseNodes()...) }
func (p *propertyRun) startAllNodes() { p.startNodes(p.ListNodeNames()...) }

func (p *propertyRun) releaseSomeNodes() {
	for _, kind := range []cellindexv1.Operation_Kind{maintenance, drain} {
		if nodes := subtract(p.acceptedNodes[kind], p.acceptedNodes[removal]); len(nodes) > 0 {
			released := nodes[p.random.IntN(len(nodes)):]
			p.releaseAcceptedNodes(kind, released)
			p.acceptedNodes[kind] = subtract(nodes, released)
		}
	}
}

func (p *propertyRun) releaseAcceptedNodes(kind cellindexv1.Operation_Kind, nodes []string) {
	if kind != maintenance {
		p.releaseNodes(kind, nodes...)
		return
	}
	for len(nodes) > 0 {
		id := p.maintenanceIDs[nodes[0]]
		hasOtherID := func(node string) bool { return p.maintenanceIDs[node] != id }
		reserved := slices.DeleteFunc(slices.Clone(nodes), hasOtherID)
		_, err := p.controller.ReleaseNodes(p.t.Context(), &cellindexv1.ReleaseNodesRequest{
			Kind: kind, Selector: &cellindexv1.NodeSelector{Nodes: reserved}, OperationId: id,
		})
		require.NoError(p.t, err)
		nodes = subtract(nodes, reserved)
	}
}

func (p *propertyRun) sendConcurrentRequests() {
	kinds := []cellindexv1.Operation_Kind{maintenance, maintenance, maintenance, drain, drain, removal}
	requests, errs := make([]*cellindexv1.StartOperationRequest, 3), make([]error, 3)
	var calls sync.WaitGroup
	for i := range requests {
		requests[i] = p.newRequest(kinds[p.random.IntN(len(kinds))], p.chooseNodes()...)
		calls.Go(func() { _, errs[i] = p.startConfirmed(requests[i]) })
	}
	calls.Wait()
	for i, request := range requests {
		if errs[i] == nil {
			p.acceptedNodes[request.Kind] = union(p.acceptedNodes[request.Kind], request.Selector.Nodes)
		}
		if errs[i] == nil && request.Kind == maintenance {
			for _, node := range request.Selector.Nodes {
				p.maintenanceIDs[node] = request.Id
			}
		}
	}
	for i, request := range requests {
		switch nodes := request.Selector.Nodes; grpcstatus.Code(errs[i]) {
		case codes.OK:
			if request.Kind != drain {
				p.requireMajoritiesWithout(nodes)
			}
		case codes.NotFound:
			require.NotEqual(
				p.t, nodes, subtract(nodes, p.acceptedNodes[removal]), "only a removed node may be unknown",
			)
		default:
			require.Subset(p.t, nodes, p.requireRefusalWithoutEffect(request, errs[i]).SafeNodes)
		}
	}
}

func (p *propertyRun) requireMajoritiesWithout(nodes []string) {
	stoppable := union(p.acceptedNodes[maintenance], p.acceptedNodes[removal])
	for _, cell := range p.ListCells() {
		if voters := listVoterNodes(cell); len(subtract(voters, nodes)) < len(voters) {
			remaining := slices.DeleteFunc(
				subtract(voters, stoppable), func(node string) bool { return !p.DescribeNode(node).Running },
			)
			require.Greater(
				p.t,
				len(remaining),
				len(voters)/2,
				"cell %d has voters %v, and %v may be stopped",
				cell.CellId,
				voters,
				stoppable,
			)
		}
	}
}

func (p *propertyRun) requireFullCells() {
	p.requireDomainRule()
	cells := p.ListCells()
	for _, cell := range cells {
		require.Len(p.t, cell.ListVoters(), p.replicaCount)
	}
}

func (p *propertyRun) requireConvergence() {
	p.startAllNodes()
	if reserved := subtract(p.acceptedNodes[maintenance], p.acceptedNodes[removal]); len(reserved) > 0 {
		p.releaseAcceptedNodes(maintenance, reserved)
	}
	p.waitUntil("no operation, permit or learner remains", func() bool {
		response, err := p.controller.ListOperations(p.t.Context(), nil)
		require.NoError(p.t, err)
		return !slices.ContainsFunc(response.Operations, isRunning) &&
			len(p.listCells(hasPermits))+len(p.listCells(hasLearner)) == 0
	})
	require.Zero(p.t, p.countReplicas(union(p.acceptedNodes[drain], p.acceptedNodes[removal])...))
	p.requireFullCells()
}
