package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// machineStallTicks is how long a task may make no progress before the disk counts as stalled. It
	// exceeds logStallTicks because a write burst can stall the stores of all replicas alike.
	machineStallTicks = 20
	// maxExtraStallTicks bounds the extraTicks of a stallTimer.
	maxExtraStallTicks = 600
	// minWrittenSizePerTick is the rate below which writing or applying a large entry counts as a stall.
	minWrittenSizePerTick = 512 << 10
)

// countExtraStallTicks returns the additional time that the large ones among entries may take on any replica.
func countExtraStallTicks(entries []*raftpb.Entry) (ticks uint64) {
	for _, entry := range entries {
		if isLargeEntry(entry.Data) {
			ticks += uint64(len(entry.Data) / minWrittenSizePerTick)
		}
	}
	return ticks
}

// stallTimer decides when the running task of the machineWorker counts as a stalled disk.
type stallTimer struct {
	executor              *executor
	local                 *localState
	startTick, extraTicks uint64
}

// restartLocked makes the timer expire after machineStallTicks plus extraTicks.
func (t *stallTimer) restartLocked(extraTicks uint64) {
	t.startTick, t.extraTicks = t.local.tickCount, min(extraTicks, maxExtraStallTicks)
}

// extendTask restarts the timer of a long task, which it moves off the loop. It runs without executor.mu.
func (t *stallTimer) extendTask(extraTicks uint64) {
	t.executor.loop.PrepareToBlock()
	t.executor.runEvent(func() { t.restartLocked(extraTicks) })
}

func (t *stallTimer) getStallLocked() time.Duration {
	return t.local.measureStall(t.startTick, machineStallTicks+t.extraTicks)
}
