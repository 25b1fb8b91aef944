package main

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

// processUsage is the sum over some processes.
type processUsage struct {
	cpuSeconds, systemSeconds float64
	// writtenBytes counts direct writes and dirtied pages, but not the file system's journal.
	writtenBytes float64
}

// addCounters adds the nodes' counters to u, multiplied by sign.
func (u *processUsage) addCounters(nodes []*devcluster.Process, sign float64) error {
	for _, node := range nodes {
		process, err := procfs.NewProc(node.PID())
		if err != nil {
			return fmt.Errorf("%w; the log of %s ends with:\n%s", err, node.Name, node.ReadLogTail())
		}
		stat, err := process.Stat()
		if err != nil {
			return err
		}
		counters, err := process.IO()
		if err != nil {
			return err
		}
		u.cpuSeconds += sign * stat.CPUTime()
		u.systemSeconds += sign * procfs.ProcStat{STime: stat.STime}.CPUTime()
		u.writtenBytes += sign * (float64(counters.WriteBytes) - float64(counters.CancelledWriteBytes))
	}
	return nil
}

// measureProcesses adds the usage from now until the end of o.load. It saves profiles if o has a profileDirectory.
func (u *processUsage) measureProcesses(
	ctx context.Context, region *devcluster.Region, nodes []*devcluster.Process, o options,
) error {
	load, profileDirectory := o.load, o.profileDirectory
	if err := u.addCounters(nodes, -1); err != nil {
		return err
	}
	var downloads errgroup.Group
	if profileDirectory != "" {
		for _, node := range nodes {
			path := filepath.Join(profileDirectory, node.Name)
			downloads.Go(func() error { return region.SaveProfiles(ctx, node, load.Duration, path) })
		}
	}
	concurrent.SleepUntil(ctx, load.StartTime.Add(load.Duration))
	if err := u.addCounters(nodes, 1); err != nil {
		return err
	}
	if err := downloads.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
