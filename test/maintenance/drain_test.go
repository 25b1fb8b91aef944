package maintenance

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestThirtyPercentOfNodesCanBeRemovedOnlyAfterDrain(t *testing.T) {
	s := startScenario(t)
	nodes := s.chooseThirtyPercent()
	for _, command := range [][]string{{"maintenance", "begin"}, {"node", "remove"}} {
		require.Contains(t, s.requireRefusal(append(command, nodes...)...), s.initial.Cells[0].Id)
	}
	var listed cellindexv1.ListOperationsResponse
	s.readJSON(&listed, "operation", "list")
	require.Empty(t, listed.Operations)

	s.RequireCLI(append([]string{"node", "drain", "--no-wait"}, nodes...)...)
	s.waitUntilEvacuated(nodes)
	s.RequireCLI(append([]string{"node", "remove"}, nodes...)...)
	s.killNodes(nodes...)
	s.requireNoFailedCall()
}

func TestOnlyOneOfTwoConflictingRequestsIsAccepted(t *testing.T) {
	s := startScenario(t)
	voters := s.initial.Cells[0].Voters[:2]
	exitCodes := make([]int, len(voters))
	var commands sync.WaitGroup
	for i, voter := range voters {
		commands.Go(func() { exitCodes[i] = s.RunCLI("maintenance", "begin", voter).ExitCode })
	}
	commands.Wait()
	require.ElementsMatch(t, []int{0, exitRefused}, exitCodes)

	s.killNodes(voters[slices.Index(exitCodes, 0)])
	s.requireNoFailedCall()
}
