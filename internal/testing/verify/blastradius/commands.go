package blastradius

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const (
	excessiveCellCount = 6000
	// pauseDuration spans several rounds of the control cell.
	pauseDuration = 3 * time.Second
)

func (t *trial) requestTooManyCells(ctx context.Context) error {
	config := t.regionConfig
	config.CellCount, config.DataDirectory = excessiveCellCount, filepath.Join(config.DataDirectory, "init")
	config.InitArguments = []string{"--wait-timeout=20s"}
	region, err := devcluster.Start(ctx, config)
	if err == nil {
		region.Stop()
		return fmt.Errorf("init created %d cells on %d nodes, expected a refusal", config.CellCount, config.NodeCount)
	}
	exit, hasExited := errors.AsType[*exec.ExitError](err)
	if !hasExited || exit.ExitCode() != devcluster.RefusalExitCode {
		return fmt.Errorf("expected a refusal: %w", err)
	}
	addition := fmt.Sprint("cell add --no-wait --count ", excessiveCellCount)
	return t.requireExitCode(ctx, devcluster.RefusalExitCode, addition)
}

func (t *trial) pauseAndCancelOperations(ctx context.Context) error {
	for _, commandLine := range []string{"cell add --count 12", "cell remove cell-001", "node drain node-1"} {
		if err := t.pauseAndCancel(ctx, commandLine); err != nil {
			return fmt.Errorf("%s: %w", commandLine, err)
		}
	}
	return nil
}

func (t *trial) pauseAndCancel(ctx context.Context, commandLine string) error {
	var operation cellindexv1.Operation
	err := errors.Join(
		t.requireExitCode(ctx, 0, "automation pause"),
		t.RunJSONCommand(ctx, &operation, strings.Fields(commandLine+" --no-wait")...))
	if err != nil {
		return err
	}
	return errors.Join(
		t.requireInitialPlacement(ctx, "during the pause"),
		t.requireExitCode(ctx, 0, "operation cancel "+operation.Id),
		t.requireExitCode(ctx, 0, "automation resume"),
		t.requireInitialPlacement(ctx, "after the cancellation"))
}

func (t *trial) requireInitialPlacement(ctx context.Context, period string) error {
	listVoters := func(status *cellindexv1.RegionStatus) (voters [][]string) {
		for _, cell := range status.GetCells() {
			voters = append(voters, cell.Voters)
		}
		return voters
	}
	status, err := t.fetchStatusAfter(ctx, pauseDuration)
	actual, expected := listVoters(status), listVoters(t.initial)
	if err == nil && !slices.EqualFunc(actual, expected, slices.Equal) {
		return fmt.Errorf("the cells' voters are %v %s, expected %v", actual, period, expected)
	}
	return err
}

func (t *trial) removeMostOfRegion(ctx context.Context) error {
	const removal = "cell remove cell-001 cell-002 cell-003 cell-004 cell-005"
	const drain = "node drain node-1 node-2 node-3 node-4 node-5 node-6"
	for _, step := range []struct {
		commandLine, outputPattern string
		exitCode                   int
	}{
		{drain, "--confirm-count 6", devcluster.RefusalExitCode},
		{removal, "(?s)100% of the buckets.*--confirm-count 5", devcluster.RefusalExitCode},
		{removal + " --confirm-count 4", "--confirm-count 5", devcluster.RefusalExitCode},
		{removal + " --confirm-count 5 --dry-run", "100% of the buckets", 0},
		{removal + " --confirm-count 5", "succeeded", 0},
	} {
		result := t.runWhenCellsServe(ctx, step.commandLine)
		output := result.Stdout + result.Stderr
		if result.ExitCode != step.exitCode || !regexp.MustCompile(step.outputPattern).MatchString(output) {
			return fmt.Errorf("%q exited %d with the output %q, expected %d and %q",
				step.commandLine, result.ExitCode, output, step.exitCode, step.outputPattern)
		}
	}
	_, err := t.waitUntil(ctx, "the status reports lost isolation", func(status *cellindexv1.RegionStatus) bool {
		isLostIsolation := func(problem *cellindexv1.Problem) bool { return problem.Code == "isolation_lost" }
		return len(status.Cells) == 1 && slices.ContainsFunc(status.Problems, isLostIsolation)
	})
	return err
}

// runWhenCellsServe repeats a removal that is refused because a cell is between two leaders.
func (t *trial) runWhenCellsServe(ctx context.Context, commandLine string) devcluster.CommandResult {
	for {
		result, _ := t.RunCommand(ctx, strings.Fields(commandLine)...)
		if !strings.Contains(result.Stderr, "is not serving, so") {
			return result
		}
		if !concurrent.Sleep(ctx, time.Second) {
			return result
		}
	}
}

// loseCanary requires the command on which a rollout depends to fail.
func (t *trial) loseCanary(ctx context.Context) error {
	canary := t.FindNode(t.initial.Cells[0].Leader)
	if err := t.requireExitCode(ctx, 0, "maintenance begin "+canary.Name); err != nil {
		return err
	}
	canary.Stop()
	return errors.Join(t.requireExitCode(ctx, 1, "maintenance end "+canary.Name), canary.Start())
}
