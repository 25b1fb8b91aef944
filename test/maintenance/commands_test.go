package maintenance

import (
	"bufio"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// startIdleScenario returns a scenario without load.
func startIdleScenario(t *testing.T) *scenario {
	t.Parallel()
	config := devcluster.Config{Layout: devcluster.Layout{NodeCount: 6, RackCount: 3, CellCount: 4}}
	s := &scenario{Region: devtest.Start(t, config), t: t}
	s.initial = s.WaitUntil(devcluster.IsFullyReplicated)
	return s
}

func TestRolloutStopsAtAWaveThatDoesNotReturn(t *testing.T) {
	s := startIdleScenario(t)
	s.RequireCLI("maintenance", "begin", "--rack", "rack-1", "--id", "first")
	require.Contains(t, s.requireRefusal("maintenance", "begin", "--rack", "rack-1"), "first has already reserved")
	s.requireRefusal("maintenance", "end", "--rack", "rack-1", "--id", "second")
	require.Contains(t, s.requireRefusal("maintenance", "end", "--rack", "rack-1"), "is reserved by first")
	s.requireRefusal("maintenance", "begin", "--rack", "rack-2")
	s.RequireCLI("maintenance", "end", "--rack", "rack-1", "--id", "first")
	require.Equal(t, 2, s.RunCLI("maintenance", "begin", "node-2", "--id", "maintenance-networking").ExitCode)

	s.RequireCLI("maintenance", "begin", "node-2")
	s.killNodes("node-2")
	result := s.RunCLI("maintenance", "end", "node-2")
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "node-2 does not serve: it is down")
}

func TestCellChangesAreBoundedAndCanBeCanceled(t *testing.T) {
	s := startIdleScenario(t)
	require.Contains(t, s.requireRefusal("cell", "add", "--count", "6000"), "add nodes first")
	removal := []string{"cell", "remove", "cell-001", "cell-002", "cell-003"}
	require.Regexp(t, `(?s)100% of the buckets.*--confirm-count 3`, s.requireRefusal(removal...))
	s.RequireCLI(append(removal, "--confirm-count", "3")...)
	s.WaitUntil(func(status *cellindexv1.RegionStatus) bool {
		return slices.ContainsFunc(status.Problems, func(problem *cellindexv1.Problem) bool {
			return problem.Code == "isolation_lost"
		})
	})

	// One cell fills the new ones a few at a time, so most are empty at the cancellation.
	var addition cellindexv1.Operation
	s.readJSON(&addition, "cell", "add", "--count", "24", "--no-wait")
	s.WaitUntil(func(status *cellindexv1.RegionStatus) bool { return len(status.Cells) > 1 })
	s.RequireCLI("automation", "pause")
	s.RequireCLI("operation", "cancel", addition.Id)
	client := s.NewClient()
	s.WaitUntil(func(status *cellindexv1.RegionStatus) bool {
		require.NoError(t, client.RefreshMap(t.Context()))
		isOwner := map[string]bool{}
		for route := range routing.MustParseMap(client.Map()).Routes() {
			isOwner[route.Cell.String()] = true
		}
		return len(status.Cells) == len(isOwner) && devcluster.IsFullyReplicated(status)
	})
}

func TestPartlyCanceledDrainFails(t *testing.T) {
	s := startIdleScenario(t)
	s.RequireCLI("automation", "pause")
	drain := s.NewCommand(t.Context(), "node", "drain", "node-5", "node-6")
	stderr, err := drain.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, drain.Start())
	progress := bufio.NewReader(stderr)
	_, err = progress.ReadString('\n')
	require.NoError(t, err)

	s.RequireCLI("node", "drain", "node-5", "--cancel")
	s.RequireCLI("automation", "resume")
	output, err := io.ReadAll(progress)
	require.NoError(t, err)
	require.EqualError(t, drain.Wait(), "exit status 1")
	require.Contains(t, string(output), "was canceled for node-5")
}

func TestRemovedNodeIsNotReady(t *testing.T) {
	s := startIdleScenario(t)
	s.RequireCLI("node", "remove", "node-6")
	require.Eventually(t, func() bool {
		response, err := http.Get(s.FindNode("node-6").HTTPURL + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusServiceUnavailable
	}, time.Minute, 100*time.Millisecond)
}
