package scheduling

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/knownissue"
)

// maxBacklog is what the memory of a cell's queue holds at 60,000 calls/s. Clients hold the
// rest, and fail the calls beyond failingBacklog.
const (
	maxBacklog     = 400 * time.Millisecond
	failingBacklog = 2 * time.Second
)

// nodeModel is a node as one queue. Its background work costs twice what it is charged, as for garbage
// collection, and a compaction runs beside it.
type nodeModel struct {
	class WorkClass
	// getCallShare returns the fraction of the node that the offered calls need.
	getCallShare func(elapsed time.Duration) float64
	// standingDelay is that of callers who wait for their replies.
	standingDelay time.Duration
}

// modelResult has the time of the node's whole capacity that failed calls would have needed.
type modelResult struct{ peakBacklog, failedTime, duration time.Duration }

// run lasts until the work has been charged 6 s.
func (m nodeModel) run(t *testing.T) (result modelResult) {
	synctest.Test(t, func(*testing.T) {
		var backlog, failedTime time.Duration
		budget := &Budget{
			coreCount:             1,
			measureExcessDelay:    func() time.Duration { return min(backlog, maxBacklog) + m.standingDelay },
			measureFailedFraction: func() float64 { return float64(failedTime) / float64(budgetUpdateInterval) },
		}
		for remainingSeconds := 6.0; remainingSeconds > 0; time.Sleep(budgetUpdateInterval) {
			if backlog > maxBacklog {
				budget.RecordRefusal()
			}
			_, share := budget.chargeWork(m.class, 0, time.Now(), 0)
			_, compactionShare := budget.chargeWork(CompactionWork, 0, time.Now(), 0)
			share, compactionShare = min(share, 0.5), min(compactionShare, 0.2)
			remainingSeconds -= share * budgetUpdateInterval.Seconds()
			excessShare := m.getCallShare(result.duration) + 2*share + compactionShare - 1
			backlog = max(backlog+time.Duration(excessShare*float64(budgetUpdateInterval)), 0)
			backlog, failedTime = min(backlog, failingBacklog), max(backlog-failingBacklog, 0)
			result.peakBacklog = max(result.peakBacklog, backlog)
			result.failedTime, result.duration = result.failedTime+failedTime, result.duration+budgetUpdateInterval
		}
	})
	return result
}

func newConstantShare(share float64) func(time.Duration) float64 {
	return func(time.Duration) float64 { return share }
}

// newBurst returns a share that is burstShare for burstDuration from second 2 on, and otherwise 0.8.
func newBurst(burstShare float64, burstDuration time.Duration) func(time.Duration) float64 {
	return func(elapsed time.Duration) float64 {
		if elapsed > 2*time.Second && elapsed <= 2*time.Second+burstDuration {
			return burstShare
		}
		return 0.8
	}
}

func TestBackgroundWork_FillsNoQueueOfANodeThatCarriesItsCalls(t *testing.T) {
	for _, class := range []WorkClass{ReliefWork, MoveWork} {
		for _, callShare := range []float64{0.65, 0.8, 0.9} {
			result := nodeModel{class: class, getCallShare: newConstantShare(callShare)}.run(t)
			require.Less(t, result.peakBacklog, maxBacklog, "class %d, calls take %v", class, callShare)
		}
	}
}

func TestReliefWork_FailsNoCallOfANodeWithoutHeadroom(t *testing.T) {
	require.Zero(t, nodeModel{class: ReliefWork, getCallShare: newConstantShare(0.95)}.run(t).failedTime)
}

// The lowest share of a move exceeds what the calls leave, so the backlog cannot drain.
func TestKnownIssueMoveFailsCallsOfANodeWithoutHeadroom(t *testing.T) {
	result := nodeModel{class: MoveWork, getCallShare: newConstantShare(0.95)}.run(t)
	knownissue.ExpectFailure(t, "split-near-saturation", result.failedTime > 0)
}

func TestReliefWork_FailsNoCallWhileTheBacklogOfAStallDrains(t *testing.T) {
	result := nodeModel{class: ReliefWork, getCallShare: newBurst(2, 1400*time.Millisecond)}.run(t)
	require.Greater(t, result.peakBacklog, 3*maxBacklog)
	require.Zero(t, result.failedTime)
}

func TestReliefWork_YieldsAgainAfterAShortOverload(t *testing.T) {
	const burstDuration = 6 * time.Second
	result := nodeModel{class: ReliefWork, getCallShare: newBurst(2, burstDuration)}.run(t)
	require.Less(t, result.failedTime, burstDuration+urgentPeriod)
	require.Greater(t, result.duration, 3*urgentPeriod)
}

func TestReliefWork_EndsALastingOverloadSoon(t *testing.T) {
	result := nodeModel{class: ReliefWork, getCallShare: newConstantShare(1.2)}.run(t)
	require.Less(t, result.duration, 30*time.Second)
}

func TestReliefWork_EndsAlthoughCallsFailNowAndThen(t *testing.T) {
	getCallShare := func(elapsed time.Duration) float64 {
		if elapsed%(6*time.Second) < 2*time.Second {
			return 1.3
		}
		return 0.85
	}
	require.Less(t, nodeModel{class: ReliefWork, getCallShare: getCallShare}.run(t).duration, 4*time.Minute)
}

func TestReliefWork_AdvancesBesideCallersThatWaitForTheirReplies(t *testing.T) {
	model := nodeModel{class: ReliefWork, getCallShare: newConstantShare(0), standingDelay: 300 * time.Millisecond}
	require.Less(t, model.run(t).duration, time.Minute)
}

func TestReliefWork_DefersCompactionsWhileTheCallsHaveABacklog(t *testing.T) {
	for excessDelay, expectedShare := range map[time.Duration]float64{
		OverloadedDelay / 2: guaranteedShares[CompactionWork], OverloadedDelay: drainingShare,
	} {
		synctest.Test(t, func(t *testing.T) {
			budget := newOneCoreBudget(excessDelay)
			for range 2 * backlogPeriod / budgetUpdateInterval {
				time.Sleep(budgetUpdateInterval)
				budget.chargeWork(ReliefWork, 0, time.Now(), 0)
			}
			_, share := budget.chargeWork(CompactionWork, 0, time.Now(), 0)
			require.InDelta(t, expectedShare, share, 0.005)

			time.Sleep(maxReliefPause)
			_, share = budget.chargeWork(CompactionWork, 0, time.Now(), 0)
			require.InDelta(t, guaranteedShares[CompactionWork], share, 0.005)
		})
	}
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
