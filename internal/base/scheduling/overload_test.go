package scheduling

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/knownissue"
)

func TestReliefWork_LeavesCallsTheirTimeUnlessTheyAreOverloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var excessDelay time.Duration
		budget := &Budget{coreCount: 1, measureExcessDelay: func() time.Duration { return excessDelay }}
		for _, step := range []struct {
			name                  string
			excessDelay, duration time.Duration
			hasRefusals           bool
			expectedShare         float64
		}{
			{"slow calls", 20 * time.Millisecond, 2 * time.Second, false, 0.6},
			{"a backlog", 150 * time.Millisecond, 3 * time.Second, false, 0.02},
			{"the backlog has drained", 50 * time.Millisecond, 3 * time.Second, false, 0.15},
			{"an overload", 200 * time.Millisecond, 5 * time.Second, false, 0.8},
			{"clients back off", 50 * time.Millisecond, 2 * time.Second, false, 0.8},
			{"the overload has ended", 10 * time.Millisecond, 2 * time.Second, false, 0.6},
			{"a stall fills a queue", 90 * time.Millisecond, time.Second, true, 0.02},
			{"its backlog has drained", 10 * time.Millisecond, 3 * time.Second, false, 0.6},
			{"clients hold the backlog of an overload", 10 * time.Millisecond, 3 * time.Second, true, 0.8},
			{"the clients have caught up", 10 * time.Millisecond, 3 * time.Second, false, 0.6},
			{"a long queue", time.Second, 3 * time.Second, false, 0.8},
		} {
			var share float64
			excessDelay = step.excessDelay
			for range step.duration / budgetUpdateInterval {
				if step.hasRefusals {
					budget.RecordRefusal()
				}
				time.Sleep(budgetUpdateInterval)
				_, share = budget.chargeWork(ReliefWork, 0, time.Now(), 0)
			}
			require.InDelta(t, step.expectedShare, share, 0.005, step.name)
		}
	})
}

// maxBacklog is what the memory of a cell's queue holds at 60,000 calls/s.
const maxBacklog = 400 * time.Millisecond

// simulatePeakBacklog models a node as one queue, of whose time calls take callShare. The work of class costs
// twice what it is charged, as for garbage collection, and a compaction runs beside it.
func simulatePeakBacklog(t *testing.T, class WorkClass, callShare float64) (peakBacklog time.Duration) {
	synctest.Test(t, func(*testing.T) {
		var backlog time.Duration
		budget := &Budget{coreCount: 1, measureExcessDelay: func() time.Duration { return backlog }}
		for remainingSeconds := 3.0; remainingSeconds > 0; time.Sleep(budgetUpdateInterval) {
			_, share := budget.chargeWork(class, 0, time.Now(), 0)
			_, compactionShare := budget.chargeWork(CompactionWork, 0, time.Now(), 0)
			share, compactionShare = min(share, 1), min(compactionShare, 0.2)
			remainingSeconds -= share * budgetUpdateInterval.Seconds()
			excessShare := callShare + 2*share + compactionShare - 1
			backlog = max(backlog+time.Duration(excessShare*float64(budgetUpdateInterval)), 0)
			peakBacklog = max(peakBacklog, backlog)
		}
	})
	return peakBacklog
}

func TestBackgroundWork_FillsNoQueueOfANodeThatCarriesItsCalls(t *testing.T) {
	for _, class := range []WorkClass{ReliefWork, MoveWork} {
		for _, callShare := range []float64{0.65, 0.8, 0.9} {
			backlog := simulatePeakBacklog(t, class, callShare)
			require.Less(t, backlog, maxBacklog, "class %d, calls take %v", class, callShare)
		}
	}
}

// The calls and a move's journal leave 5% of the node. The lowest shares exceed that, so the backlog cannot drain,
// and the budget then takes it for an overload.
func TestKnownIssueSplitFillsTheQueueOfANodeWithoutHeadroom(t *testing.T) {
	backlog := simulatePeakBacklog(t, ReliefWork, 0.95)
	knownissue.ExpectFailure(t, "split-near-saturation", backlog >= maxBacklog)
}

func TestReliefWork_DefersCompactionsWhileItRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newOneCoreBudget(OverloadedDelay)
		budget.chargeWork(ReliefWork, 0, time.Now(), time.Millisecond)
		for _, expectedShare := range []float64{drainingShare, guaranteedShares[CompactionWork]} {
			_, share := budget.chargeWork(CompactionWork, 0, time.Now(), 0)
			require.InDelta(t, expectedShare, share, 0.005)
			time.Sleep(maxReliefPause)
		}
	})
}

func TestNewBacklog_DelaysNeitherUrgentWorkNorRepairs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := &Budget{coreCount: 1, measureExcessDelay: func() time.Duration { return time.Second }}
		for _, worker := range []testWorker{
			{CompactionWork, 0, drainingShare}, {CompactionWork, 0.99, 0.77},
			{RepairWork, 0, 0.2}, {FlushWork, 0, 0.2}, {AwaitedWork, 0, 0.25},
		} {
			_, share := budget.chargeWork(worker.class, worker.urgency, time.Now(), 0)
			require.InDelta(t, worker.expectedShare, share, 0.005, "class %d", worker.class)
		}
	})
}
