package scheduling

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
)

// WorkClass is a kind of background work. The workers of one class share its part of a Budget.
type WorkClass int

// The classes, by ascending guaranteed share.
const (
	// OptionalWork only prepares caches.
	OptionalWork WorkClass = iota
	// ReliefWork is a move or split that takes calls off a busy node. It may delay them more than other work, but
	// must not fail them. See reliefController.
	ReliefWork
	// MaintenanceWork can wait for a quiet time: the copy of a replica that its cell does not lack,
	// scrubs, backups, exports, migrations and statistics.
	MaintenanceWork
	// MoveWork has a pace to keep: a move or split must outpace the writes of its data, and a batch of an import
	// its timeout.
	MoveWork
	// RepairWork restores a missing replica or lost data.
	RepairWork
	// CompactionWork and FlushWork stall writes if they fall behind.
	CompactionWork
	FlushWork
	// AwaitedWork is long work that a call or a log entry waits for.
	AwaitedWork
	workClassCount
)

// guaranteedShares are the fractions of the cores that each class gets however long the calls are slow.
// Only a new backlog and ReliefWork lower them; see mustYieldLocked and maxCompactionDivisor.
var guaranteedShares = [workClassCount]float64{
	OptionalWork:    0.01,
	ReliefWork:      minReliefShare,
	MaintenanceWork: 0.03,
	MoveWork:        0.1,
	RepairWork:      0.2,
	CompactionWork:  0.2,
	FlushWork:       0.2,
	AwaitedWork:     0.25,
}

// See journal/background-budget.md.
const (
	// The budget is all cores at an excess delay of toleratedDelay, and inversely proportional to it.
	toleratedDelay = 1500 * time.Microsecond
	// maxBudgetShare exceeds 1, because the charged times include waits for the disk and for a processor.
	maxBudgetShare = 4
	// urgentShare is the guaranteed share of work with an urgency of 1.
	urgentShare = 0.8
	// Beyond OverloadedDelay, compactions without urgency give up their guaranteed share, down to
	// 1/maxCompactionDivisor of it. See journal/rebuild-near-capacity.md.
	maxCompactionDivisor = 8

	budgetUpdateInterval = 100 * time.Millisecond
	// creditDuration lets a class make up for the time in which it waited for a processor.
	creditDuration = 50 * time.Millisecond
	// maxCharge divides a long wait, so that it follows the changes of the share.
	maxCharge = 2 * time.Millisecond
	// minDelay exceeds maxStepDuration, so that a Pacer never charges a wait for the budget as work.
	minDelay = time.Millisecond
	// copiedBytesPerSecond is the rate at which a copy costs one core, including the kernel's work.
	copiedBytesPerSecond = 256 << 20
)

// BudgetConfig configures a Budget. Each field may be nil.
type BudgetConfig struct {
	Loop *Loop
	// MeasureExcessDelay returns the time that calls have lost to load since its previous call. The Budget
	// calls it only while it is in use, and never concurrently. It must not block.
	MeasureExcessDelay func() time.Duration
	// MeasureFailedFraction follows each MeasureExcessDelay. It returns the fraction of the same calls that
	// has failed for overload, as their clients report.
	MeasureFailedFraction func() float64
}

// Budget gives the background work of a node the time that its calls leave. It shrinks as their delay grows,
// and the active classes divide it in proportion to their guaranteed shares. It is safe for concurrent use.
//
// Work that computes uses a Pacer. Work whose cost lies elsewhere, as in the kernel, calls WaitForWork.
type Budget struct {
	measureExcessDelay    func() time.Duration
	measureFailedFraction func() float64
	coreCount             float64
	idle                  IdleWaiter
	// hasRefusal is true from RecordRefusal until the next sample of the delay.
	hasRefusal atomic.Bool

	mutex       sync.Mutex
	excessDelay time.Duration
	updateTime  time.Time
	overload    overloadDetector
	relief      reliefController
	// paidTimes holds the time at which each class will have earned the work that it has been charged.
	paidTimes [workClassCount]time.Time
}

// NewBudget returns a budget that the caller must close.
func NewBudget(config BudgetConfig) *Budget {
	b := &Budget{
		measureExcessDelay: config.MeasureExcessDelay, measureFailedFraction: config.MeasureFailedFraction,
		coreCount: float64(GetCoreCount()),
	}
	b.idle.Loop = config.Loop
	return b
}

// Close requires that no Pacer of b is in use.
func (b *Budget) Close() { b.idle.Close() }

// EstimateCopyTime returns the work of reading, sending or writing size bytes.
func EstimateCopyTime(size int) time.Duration {
	return time.Duration(size) * time.Second / copiedBytesPerSecond
}

// WaitForWork waits until class may use a core for duration. It returns the error of ctx. A nil Budget does not wait.
func (b *Budget) WaitForWork(ctx context.Context, class WorkClass, duration time.Duration) error {
	for isPaid := b == nil; !isPaid; isPaid = duration <= 0 || ctx.Err() != nil {
		charged := min(duration, maxCharge)
		if delay, _ := b.chargeWork(class, 0, time.Now(), charged); delay > 0 {
			concurrent.Sleep(ctx, delay)
		}
		duration -= charged
	}
	return ctx.Err()
}

// GetExcessDelay returns the delay of calls that the budget follows.
func (b *Budget) GetExcessDelay() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.updateShareLocked(time.Now())
	return b.excessDelay
}

// chargeWork returns the time until class may continue, and its fraction of the cores.
//
// Invariant: work with an urgency of 1 is neither charged nor delayed, so no budget causes a write stall.
func (b *Budget) chargeWork(
	class WorkClass, urgency float64, now time.Time, duration time.Duration,
) (delay time.Duration, share float64) {
	if urgency >= 1 {
		return 0, urgentShare
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	guaranteedShare, activeShare := guaranteedShares[class], 0.0
	for other, paidTime := range b.paidTimes {
		if WorkClass(other) == class || now.Sub(paidTime) < budgetUpdateInterval {
			activeShare += guaranteedShares[other]
		}
	}
	share = b.updateShareLocked(now) * guaranteedShare / activeShare
	if b.mustYieldLocked(class, now) {
		guaranteedShare = drainingShare
	} else if class == ReliefWork {
		share = max(share, b.relief.getShare())
	} else if class == CompactionWork {
		guaranteedShare /= min(max(float64(b.excessDelay)/float64(OverloadedDelay), 1), maxCompactionDivisor)
	}
	share = max(share, guaranteedShare*math.Pow(urgentShare/guaranteedShare, urgency))
	paidTime := &b.paidTimes[class]
	if earliest := now.Add(-creditDuration); paidTime.Before(earliest) {
		*paidTime = earliest
	}
	*paidTime = paidTime.Add(time.Duration(float64(duration) / (share * b.coreCount)))
	return max(paidTime.Sub(now), 0).Truncate(minDelay), share
}

func (b *Budget) updateShareLocked(now time.Time) float64 {
	if elapsed := now.Sub(b.updateTime); b.measureExcessDelay != nil && elapsed >= budgetUpdateInterval {
		// The budget falls at once, and recovers over a few intervals.
		decay := math.Exp2(-float64(elapsed) / float64(2*budgetUpdateInterval))
		b.excessDelay = max(b.measureExcessDelay(), time.Duration(float64(b.excessDelay)*decay))
		b.updateTime = now
		b.overload.addSample(b.excessDelay, b.hasRefusal.Swap(false), now)
		sample := reliefSample{
			excessDelay: b.excessDelay, hasRefusals: b.overload.isRefusing(now),
			isActive: b.isRelievingLocked(now),
		}
		if b.measureFailedFraction != nil {
			sample.failedFraction = b.measureFailedFraction()
		}
		b.relief.addSample(sample, now)
	}
	return float64(toleratedDelay) / float64(max(b.excessDelay, toleratedDelay/maxBudgetShare))
}
