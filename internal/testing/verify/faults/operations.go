package faults

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/vokara/cellindex/internal/testing/devcluster"
)

// minCellCount leaves a destination for moves.
const minCellCount = 2

// errRefused is no failure: a small region has no room for a drain or for another cell.
var errRefused = errors.New("refused by a safety check")

var confirmationPattern = regexp.MustCompile(`--confirm-count \d+`)

// startOperation confirms the operation if the region asks for that, because a
// run takes out more nodes and cells within an hour than an operator would.
func (f *fault) startOperation(ctx context.Context, arguments ...string) error {
	arguments = append(arguments, "--no-wait")
	result, err := f.Region.RunCommand(ctx, arguments...)
	if confirmation := confirmationPattern.FindString(result.Stderr); confirmation != "" {
		result, err = f.Region.RunCommand(ctx, append(arguments, strings.Fields(confirmation)...)...)
	}
	if result.ExitCode == devcluster.RefusalExitCode {
		return fmt.Errorf("%w: %w", errRefused, err)
	}
	return err
}

func (f *fault) startDrain(ctx context.Context) error {
	return f.startOperation(ctx, "node", "drain", f.target.Name)
}

// cancelDrain lets the drained target receive replicas again.
func (f *fault) cancelDrain(ctx context.Context) error {
	_, err := f.Region.RunCommand(ctx, "node", "drain", f.target.Name, "--cancel")
	return err
}

// startCellAddition repeats a refused addition once the round's earlier operations have finished.
func (f *fault) startCellAddition(ctx context.Context) error {
	err := f.startOperation(ctx, "cell", "add")
	if !errors.Is(err, errRefused) {
		return err
	}
	if err := f.Region.WaitForOperations(ctx); err != nil {
		return err
	}
	return f.startOperation(ctx, "cell", "add")
}

// startCellRemoval first lets the round's earlier operations finish, and adds cells to a small region.
func (f *fault) startCellRemoval(ctx context.Context) error {
	for {
		if err := f.Region.WaitForOperations(ctx); err != nil {
			return err
		}
		status, err := f.waitForRecovery(ctx)
		if err != nil {
			return err
		}
		if len(status.Cells) > minCellCount {
			return f.startOperation(ctx, "cell", "remove", chooseRandomElement(f.random, status.Cells).Id)
		}
		if err := f.startCellAddition(ctx); err != nil {
			return err
		}
	}
}
