package replicahost

import (
	"context"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/scheduling"
)

const (
	// Opening a store takes seven syncs. Beyond saturatedOpenDuration, they have waited in the disk's queue.
	saturatedOpenDuration = time.Second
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
	// A second replay uses a single core while the first waits for the disk.
	startup := &startupReplays{stored: stored, slots: replaySlots{freeCount: max(2, scheduling.GetCoreCount())}}
	for _, r := range stored {
		r.startup = startup
		r.start()
	}
	for _, r := range stored {
		ctx, cancel := context.WithTimeout(h.ctx, replaySlotTimeout)
		_ = concurrent.WaitForClose(ctx, r.replayed) // A replay that timed out continues.
		cancel()
	}
}

// startupReplays coordinates the replicas with which the process started.
type startupReplays struct {
	stored []*hostedReplica
	slots  replaySlots
}

// runInReplaySlot has no limit unless the process started with the replica.
func (r *hostedReplica) runInReplaySlot(work func() error) error {
	if r.startup == nil {
		return work()
	}
	return r.startup.slots.runInSlot(r.runContext, r.name.Cell, work)
}

// yieldToReplays waits while the node's other replicas finish their replays, if opening the store has shown a
// saturated disk. The writes of the cells that serve would otherwise keep the last ones from opening.
func (r *hostedReplica) yieldToReplays(storeOpenDuration time.Duration) {
	if r.startup == nil || storeOpenDuration < saturatedOpenDuration {
		return
	}
	pending, progressTime := slices.Clone(r.startup.stored), time.Now()
	for time.Since(progressTime) < replaySlotTimeout {
		previousCount := len(pending)
		pending = slices.DeleteFunc(pending, (*hostedReplica).isReplayed)
		if len(pending) < previousCount {
			progressTime = time.Now()
		}
		if len(pending) == 0 || !concurrent.SleepUntilTick(r.runContext, peerPollInterval) {
			return
		}
	}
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
