// Package maintenance tests drains, removals, reservations and repair on real
// processes under a checked load. The build tag long selects 128 cells.
package maintenance

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/verify/verifytest"
)

const (
	replicaCount = 3
	exitRefused  = 3
)

func TestMain(m *testing.M) { devtest.Main(m) }

// scenario is a fully replicated region under two loads: one whose history is
// checked for linearizability, and the standard workload.
type scenario struct {
	*devtest.Region
	t       testing.TB
	load    *verifytest.Load
	initial *cellindexv1.RegionStatus

	dataset          *workload.Dataset
	target           bench.RegionTarget
	stopStandardLoad func() bench.Summary
}

func startScenario(t testing.TB) *scenario {
	s := &scenario{Region: devtest.Start(t, devcluster.Config{Layout: layout}), t: t}
	s.preloadDataset()
	s.initial, s.load = s.WaitUntil(devcluster.IsFullyReplicated), verifytest.StartLoad(t, s.Region)
	s.startStandardLoad()
	t.Cleanup(func() { s.stopStandardLoad() })
	return s
}

func (s *scenario) listRack(rack string) (nodes []string) {
	for _, node := range s.Nodes[:layout.NodeCount] {
		if node.Rack == rack {
			nodes = append(nodes, node.Name)
		}
	}
	return nodes
}

// chooseThirtyPercent returns random data nodes that include a majority of the first cell.
func (s *scenario) chooseThirtyPercent() []string {
	chosen := slices.Clone(s.initial.Cells[0].Voters[:2])
	for _, index := range rand.Perm(layout.NodeCount) {
		if name := s.Nodes[index].Name; len(chosen)*10 < layout.NodeCount*3 && !slices.Contains(chosen, name) {
			chosen = append(chosen, name)
		}
	}
	s.t.Logf("chose %v", chosen)
	return chosen
}

func (s *scenario) findNodes(names []string) (nodes []*devcluster.Process) {
	for _, name := range names {
		nodes = append(nodes, s.FindNode(name))
	}
	return nodes
}

func (s *scenario) killNodes(names ...string) { devcluster.KillAll(s.findNodes(names)...) }

func (s *scenario) start(names ...string) {
	assert.NoError(s.t, devcluster.StartAll(s.findNodes(names)...))
}

func (s *scenario) readJSON(result proto.Message, arguments ...string) {
	s.t.Helper()
	require.NoError(s.t, protojson.Unmarshal([]byte(s.RequireCLI(append(arguments, "--output=json")...)), result))
}

func (s *scenario) requireRefusal(arguments ...string) (message string) {
	s.t.Helper()
	result := s.RunCLI(arguments...)
	require.Equal(s.t, exitRefused, result.ExitCode, "%v: %s%s", arguments, result.Stdout, result.Stderr)
	return result.Stderr
}

// waitUntilEvacuated waits for full replication without nodes, and requires that
// no cell has fewer voters in the meantime.
func (s *scenario) waitUntilEvacuated(nodes []string) {
	s.t.Helper()
	startTime := time.Now()
	s.WaitUntil(func(status *cellindexv1.RegionStatus) bool {
		isEvacuated := devcluster.IsFullyReplicated(status)
		for _, cell := range status.Cells {
			require.GreaterOrEqual(s.t, len(cell.Voters), replicaCount, cell.Id)
			isEvacuated = isEvacuated &&
				!slices.ContainsFunc(cell.Voters, func(voter string) bool { return slices.Contains(nodes, voter) })
		}
		return isEvacuated
	})
	s.t.Logf("replaced the replicas of %d nodes in %v", len(nodes), time.Since(startTime))
}

func (s *scenario) requireNoFailedCall() {
	s.t.Helper()
	s.load.RequireProgress()
	total := s.load.RequireValidHistory().Total
	s.t.Logf("calls: %+v", total)
	require.Zero(s.t, total.FailedCallCount)
	summary := s.stopStandardLoad()
	require.Zero(s.t, summary.ErrorCount, summary.ErrorSamples)
}
