package admission

import "time"

const (
	// maxUnevaluatedWeight fills two log entries, so the leader always has a batch to evaluate.
	maxUnevaluatedWeight = 384
	// maxWriteWeight lets several large deletions prefetch their rows at once.
	maxWriteWeight = maxUnevaluatedWeight / 8
	// commitDelayLifetime bridges the pauses of throttled clients.
	commitDelayLifetime = 15 * time.Second
)

// writeState is the progress of a write that has left the fair queue.
type writeState struct {
	// weight is 0 unless the write awaits its evaluation.
	weight int
}

// writeGate keeps the backlog of a cell's writes in the fair queue, where their delay is bounded, and out of the
// leader's FIFO queue of proposals. It limits only the writes that await their evaluation. A limit on those that
// are being replicated would lower the throughput of a slow disk or link. See journal/write-admission.md.
type writeGate struct {
	unevaluatedWeight int
	// sampledWrite, unless it is nil, closed the gate at sampleStartTime.
	sampledWrite                   *writeState
	sampleStartTime, sampleEndTime time.Time
	// commitDelays holds the times for which the last two sampled writes were active. They do not overlap,
	// so a stall lengthens only one.
	commitDelays [2]time.Duration
}

func (g *writeGate) isOpen() bool { return g.unevaluatedWeight < maxUnevaluatedWeight }

// estimateCommitDelay returns the time that a write needs once it has left the fair queue, or 0 without a backlog.
func (g *writeGate) estimateCommitDelay(now time.Time) time.Duration {
	if now.Sub(g.sampleEndTime) > commitDelayLifetime {
		g.commitDelays = [2]time.Duration{}
	}
	// The margin covers the variation between writes, and the transmission of the reply.
	delayAtLimit := min(g.commitDelays[0], g.commitDelays[1]) * 5 / 4
	return delayAtLimit * time.Duration(g.unevaluatedWeight) / maxUnevaluatedWeight
}

func (g *writeGate) startWrite(write *writeState, cost int, now time.Time) {
	write.weight = min(cost, maxWriteWeight)
	g.unevaluatedWeight += write.weight
	if g.sampledWrite == nil && !g.isOpen() {
		g.sampledWrite, g.sampleStartTime = write, now
	}
}

// recordEvaluation and endWrite ignore a call that has not passed startWrite since its last endWrite.
func (g *writeGate) recordEvaluation(write *writeState) {
	g.unevaluatedWeight -= write.weight
	write.weight = 0
}

func (g *writeGate) endWrite(write *writeState) {
	g.recordEvaluation(write)
	if g.sampledWrite == write {
		g.sampledWrite, g.sampleEndTime = nil, time.Now()
		g.commitDelays = [2]time.Duration{g.commitDelays[1], g.sampleEndTime.Sub(g.sampleStartTime)}
	}
}
