package blastradius

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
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
	for _, commandLine := range []string{drain, removal, removal + " --confirm-count 4"} {
		if err := t.requireExitCode(ctx, devcluster.RefusalExitCode, commandLine); err != nil {
			return err
		}
	}
	var plan cellindexv1.Operation
	if err := t.RunJSONCommand(ctx, &plan, strings.Fields(removal+" --confirm-count 5 --dry-run")...); err != nil {
		return err
	}
	if plan.ExposureAfter.GetBucketFraction() <= plan.ExposureBefore.GetBucketFraction() {
		return fmt.Errorf("planned exposure is %v, expected more than %v", plan.ExposureAfter, plan.ExposureBefore)
	}
	if err := t.requireExitCode(ctx, 0, removal+" --confirm-count 5"); err != nil {
		return err
	}
	_, err := t.waitUntil(ctx, "the status reports lost isolation", func(status *cellindexv1.RegionStatus) bool {
		isLostIsolation := func(problem *cellindexv1.Problem) bool { return problem.Code == "isolation_lost" }
		return len(status.Cells) == 1 && slices.ContainsFunc(status.Problems, isLostIsolation)
	})
	return err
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
