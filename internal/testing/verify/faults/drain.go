package faults

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

// refusalExitCode is the exit code of a command that a safety check has refused.
const refusalExitCode = 3

// errRefused is no failure: a small region has no room for a drain.
var errRefused = errors.New("refused by a safety check")

// drainNode kills a random node while target is drained, requires the drain to
// finish, and lets target receive replicas again.
func (i *Injector) drainNode(ctx context.Context, target *devcluster.Process) error {
	err := i.runCommand(ctx, "node", "drain", target.Name, "--no-wait")
	if exit, exited := errors.AsType[*exec.ExitError](err); exited && exit.ExitCode() == refusalExitCode {
		return fmt.Errorf("%w: %w", errRefused, err)
	}
	if err != nil {
		return err
	}
	concurrent.Sleep(ctx, time.Duration(i.Random.Int64N(int64(time.Second))))
	return errors.Join(
		i.killNode(ctx, choose(i.Random, i.Region.Nodes)),
		i.waitUntilDrained(ctx, target.Name),
		i.runCommand(ctx, "node", "drain", target.Name, "--cancel"))
}

func (i *Injector) waitUntilDrained(ctx context.Context, node string) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	_, err := i.Region.WaitForStatus(ctx, func(status *cellindexv1.RegionStatus) bool {
		return !slices.ContainsFunc(append(status.Cells, status.Control), func(cell *cellindexv1.CellStatus) bool {
			return slices.Contains(cell.Voters, node)
		})
	})
	return err
}
