package replicahost

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/scheduling"
)

const (
	// replaySlotTimeout keeps a stalled replay from blocking the following ones.
	replaySlotTimeout = 10 * time.Second
	// electionWaitTimeout bounds the time for which a cell that has no majority
	// withholds compactions from the cells that serve.
	electionWaitTimeout  = 5 * time.Second
	electionPollInterval = 50 * time.Millisecond
	// warmupTimeout bounds the time for which filling the page cache withholds compactions.
	warmupTimeout = 60 * time.Second
)

// recoverStoredReplicas starts the replicas with which the process started.
//
// Every node replays in ascending order of cell ID, so the replicas of a cell
// are ready at about the same time and majorities form from the start.
// Compactions and scrubs would compete for the disk, and wait until the end.
func (h *Host) recoverStoredReplicas(stored []*hostedReplica) {
	defer close(h.recovered)
	if len(stored) == 0 {
		return
	}
	releaseCompactions := h.config.Engine.WithholdCompactions()
	defer releaseCompactions()

	startTime := time.Now()
	h.replayInOrder(stored)
	replayDuration := time.Since(startTime)
	leaderless := h.waitForLeaders(stored)
	h.config.Logger.Info(
		"recovered stored replicas",
		"replica_count", len(stored),
		"leaderless_count", len(leaderless),
		"replay_duration", replayDuration.Round(time.Millisecond),
		"total_duration", time.Since(startTime).Round(time.Millisecond),
	)

	ctx, cancel := context.WithTimeout(h.ctx, warmupTimeout)
	defer cancel()
	h.config.Engine.WarmPageCache(ctx)
}

// preloadMetadata leaves the disk to the replays first.
func (i *instance) preloadMetadata() {
	if concurrent.WaitForClose(i.ctx, i.host.recovered) == nil {
		i.store.PreloadMetadata(i.ctx)
	}
}

func (h *Host) replayInOrder(stored []*hostedReplica) {
	var replays errgroup.Group
	// A second replay uses a single core while the first waits for the disk.
	replays.SetLimit(max(2, scheduling.GetCoreCount()))
	for _, r := range stored {
		replays.Go(func() error {
			r.start()
			ctx, cancel := context.WithTimeout(h.ctx, replaySlotTimeout)
			defer cancel()
			return concurrent.WaitForClose(ctx, r.replayed)
		})
	}
	_ = replays.Wait() // A replay that timed out continues.
}

// waitForLeaders returns the replicas that can run and still know no leader.
func (h *Host) waitForLeaders(replicas []*hostedReplica) []*hostedReplica {
	ctx, cancel := context.WithTimeout(h.ctx, electionWaitTimeout)
	defer cancel()
	leaderless := slices.Clone(replicas)
	for len(leaderless) > 0 && concurrent.Sleep(ctx, electionPollInterval) {
		leaderless = slices.DeleteFunc(leaderless, func(r *hostedReplica) bool { return !r.isLeaderless() })
	}
	return leaderless
}
