package faults

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

// destroyAndRecoverCell deletes two of a cell's three replicas and runs "cell recover".
//
// It stops the second only once the cell has a leader without the first. That leader
// has every committed entry and survives, so the recovery must lose no write.
func (f *fault) destroyAndRecoverCell(ctx context.Context) error {
	status, err := f.waitForRecovery(ctx)
	if err != nil {
		return err
	}
	cell := chooseRandomElement(f.random, status.Cells)
	f.target = f.Region.FindNode(chooseRandomElement(f.random, cell.Voters))
	f.target.Kill()
	status, err = f.Region.WaitForStatus(ctx, devcluster.IsServing)
	if err != nil {
		return errors.Join(err, f.target.Start())
	}
	cell = devcluster.FindCell(status, cell.Id)
	isFollower := func(voter string) bool { return voter != cell.Leader && voter != f.target.Name }
	f.secondTarget = f.Region.FindNode(cell.Voters[slices.IndexFunc(cell.Voters, isFollower)])
	f.secondTarget.Kill()
	err = errors.Join(
		deleteReplica(f.target, cell.Id),
		deleteReplica(f.secondTarget, cell.Id),
		devcluster.StartAll(f.target, f.secondTarget))
	if err != nil {
		return err
	}
	return f.recoverCell(ctx, cell.Id)
}

// recoverCell repeats the command while the nodes start. A cell that was replacing
// one of the targets may still have a majority, and then needs no recovery.
func (f *fault) recoverCell(ctx context.Context, cell string) error {
	for concurrent.Sleep(ctx, minFaultDuration) {
		err := f.confirmRecoveryPlan(ctx, cell)
		if err == nil {
			return nil
		}
		f.Logger.Info("recovery failed", "error", err)
		status, err := f.Region.FetchStatus(ctx)
		if err == nil && devcluster.IsFullyReplicated(status) {
			return nil
		}
	}
	return ctx.Err()
}

// confirmRecoveryPlan discards the nodes that the plan names. They include the
// surviving voter if a learner has the same log.
func (f *fault) confirmRecoveryPlan(ctx context.Context, cell string) error {
	var plan cellindexv1.CellRecoveryPlan
	if err := f.Region.RunJSONCommand(ctx, &plan, "cell", "recover", cell, "--dry-run"); err != nil {
		return err
	}
	f.Logger.Info("recovering cell", "cell", cell, "discarded_nodes", plan.DiscardedNodes)
	// The region's grace period is shorter than any recovery.
	discardedNodes := strings.Join(plan.DiscardedNodes, ",")
	_, err := f.Region.RunCommand(ctx, "cell", "recover", cell,
		"--accept-freed-locations", "--keep-uncommitted", "--discard", discardedNodes)
	return err
}

func deleteReplica(node *devcluster.Process, cell string) error {
	directories, err := filepath.Glob(filepath.Join(node.DataDirectory, "replicas", cell+".*"))
	for _, directory := range directories {
		err = errors.Join(err, os.RemoveAll(directory))
	}
	return err
}
