//go:build long

package moves

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/verify/faults"
	"github.com/vokara/cellindex/internal/testing/verify/verifytest"
)

// faultDuration exceeds the longest write delay that a move may cause, so a
// fault that blocks writes until its repair shows in the logged delays.
const faultDuration = 6 * time.Second

// faultyRegion has cells that share no node.
type faultyRegion struct {
	region
	ruleFile string
}

func startFaultyRegion(t *testing.T, cellCount int) faultyRegion {
	t.Parallel()
	ruleFile := filepath.Join(t.TempDir(), "rules")
	return faultyRegion{region{devtest.Start(t, devcluster.Config{
		Layout:        devcluster.Layout{NodeCount: 3 * cellCount, RackCount: 3, CellCount: cellCount},
		NodeArguments: []string{"--inject-faults", ruleFile},
	}), t}, ruleFile}
}

func (r faultyRegion) findLeader(cell routing.CellID) []*devcluster.Process {
	return []*devcluster.Process{r.FindNode(r.WaitForCell(cell).Leader)}
}

func (r faultyRegion) findVoters(cell routing.CellID) (nodes []*devcluster.Process) {
	for _, name := range r.WaitForCell(cell).Voters {
		nodes = append(nodes, r.FindNode(name))
	}
	return nodes
}

func (r faultyRegion) partitionNodes(first, second []*devcluster.Process) {
	require.NoError(r.t, faults.SetPartition(r.ruleFile, first, second))
}

func (r faultyRegion) clearFaults() {
	r.partitionNodes(nil, nil)
	for _, node := range r.Nodes {
		if !node.IsRunning() {
			require.NoError(r.t, node.Start())
		}
	}
}

func (r faultyRegion) startMoveUntil(bucket, step string) (*cellindexv1.Move, faults.Breakpoint) {
	breakpoint := faults.Breakpoint{RuleFile: r.ruleFile, Message: "move is " + step}
	require.NoError(r.t, breakpoint.Arm())
	move := r.startMove(bucket, "--to", destinationCell.String())
	r.waitUntil(breakpoint.Message, breakpoint.IsReached)
	return move, breakpoint
}

func TestEachFaultAtEachStep(t *testing.T) {
	for name, inject := range map[string]func(faultyRegion){
		"kill source leader": func(r faultyRegion) {
			devcluster.TerminateAll(os.Kill, r.findLeader(sourceCell)...)
		},
		"cut off source leader": func(r faultyRegion) { r.partitionNodes(r.findLeader(sourceCell), r.Nodes) },
		"kill destination leader": func(r faultyRegion) {
			devcluster.TerminateAll(os.Kill, r.findLeader(destinationCell)...)
		},
		"cut off destination leader": func(r faultyRegion) { r.partitionNodes(r.findLeader(destinationCell), r.Nodes) },
		"kill destination": func(r faultyRegion) {
			devcluster.TerminateAll(os.Kill, r.findVoters(destinationCell)...)
		},
		"partition the cells": func(r faultyRegion) {
			r.partitionNodes(r.findVoters(sourceCell), r.findVoters(destinationCell))
		},
		"kill control cell": func(r faultyRegion) {
			devcluster.TerminateAll(os.Kill, r.findVoters(routing.ControlCell)...)
		},
		"cut off control cell": func(r faultyRegion) { r.partitionNodes(r.findVoters(routing.ControlCell), r.Nodes) },
		"power loss":           func(r faultyRegion) { devcluster.TerminateAll(faults.PowerLossSignal, r.Nodes...) },
	} {
		t.Run(name, func(t *testing.T) {
			r := startFaultyRegion(t, 2)
			for _, step := range []string{"copying", "verified", "fenced", "prepared", "handed off", "activated"} {
				load := verifytest.StartLoad(t, r.Region)
				bucket := r.findBucketIn(sourceCell, load.Buckets())
				move, breakpoint := r.startMoveUntil(bucket, step)
				stopProbe := r.startWriteProbe(bucket)
				inject(r)
				require.NoError(t, breakpoint.Resume())
				time.Sleep(faultDuration)
				r.clearFaults()

				r.waitForState(move.Id, cellindexv1.Move_SUCCEEDED)
				load.RequireProgress()
				t.Logf("when %s: longest write delay %v", step, stopProbe().Round(time.Millisecond))
				require.Zero(t, load.RequireValidHistory().Total.FailedCallCount, step)
				r.WaitUntil(devcluster.IsFullyReplicated)
				load.RequireEqualReplicas()
			}
		})
	}
}

func TestClientWithOldMapFindsBucketAfterItsEarlierCellsAreLost(t *testing.T) {
	r := startFaultyRegion(t, 3)
	bucket := r.findBucketIn(sourceCell, verifytest.StartLoad(t, r.Region).Buckets())
	account, name, _ := strings.Cut(bucket, "/")
	request := &cellindexv1.GetBucketRequest{Account: account, Bucket: name}
	redirected, staleClient := r.NewClient(), r.NewClient()
	requireOwner := func(connected *client.Client, expected routing.CellID) {
		ctx, cancel := context.WithTimeout(t.Context(), devtest.Timeout)
		defer cancel()
		startTime := time.Now()
		_, err := connected.GetBucket(ctx, request)
		require.NoError(t, err)
		require.Equal(t, expected, connected.Locate(account, name))
		t.Logf("found the bucket in %v after %v", expected, time.Since(startTime))
	}
	requireOwner(redirected, sourceCell)
	requireOwner(staleClient, sourceCell)

	for _, destination := range []string{"cell-002", "cell-001", "cell-002", "cell-003"} {
		r.RequireCLI("bucket", "move", bucket, "--to", destination)
	}
	requireOwner(redirected, 3)
	devcluster.TerminateAll(os.Kill, append(r.findVoters(1), r.findVoters(2)...)...)
	requireOwner(staleClient, 3)
}

func TestRecoveredControlCellFinishesTheMove(t *testing.T) {
	r := startFaultyRegion(t, 2)
	load := verifytest.StartLoad(t, r.Region)
	bucket := r.findBucketIn(sourceCell, load.Buckets())
	move, breakpoint := r.startMoveUntil(bucket, "copying")
	arguments := []string{"control", "recover"}
	for _, node := range r.findVoters(routing.ControlCell) {
		node.Kill()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		arguments = append(arguments, "--confirm-stopped", node.Name)
	}
	r.clearFaults()
	r.RequireCLI(arguments...)

	r.waitForState(move.Id, cellindexv1.Move_COPYING)
	require.NoError(t, breakpoint.Resume())
	r.waitUntil("the map names the destination", func() bool { return r.locateBucket(bucket) == destinationCell })
	require.Zero(t, load.RequireValidHistory().Total.FailedCallCount)
}

// startWriteProbe repeats a mutation that passes through the log and changes
// nothing: the abort of an upload that does not exist.
func (r region) startWriteProbe(bucket string) (stop func() (longestDelay time.Duration)) {
	connected := r.NewClient()
	account, name, _ := strings.Cut(bucket, "/")
	request := &cellindexv1.AbortMultipartUploadRequest{
		Account:  account,
		Bucket:   name,
		Key:      "probe",
		UploadId: "0fffffffffffffff",
	}
	ctx, cancel := context.WithTimeout(r.t.Context(), time.Hour)
	var probe errgroup.Group
	var longestDelay time.Duration
	probe.Go(func() error {
		for concurrent.Sleep(ctx, 5*time.Millisecond) {
			startTime := time.Now()
			_, err := connected.AbortMultipartUpload(ctx, request)
			longestDelay = max(longestDelay, time.Since(startTime))
			if !errors.Is(err, cellindexv1.Error_NO_SUCH_UPLOAD) && ctx.Err() == nil {
				return fmt.Errorf("probe returned %w, expected NO_SUCH_UPLOAD", err)
			}
		}
		return nil
	})
	return func() time.Duration {
		defer connected.Close()
		cancel()
		require.NoError(r.t, probe.Wait())
		return longestDelay
	}
}
