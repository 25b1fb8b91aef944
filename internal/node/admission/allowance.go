package admission

import (
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/rpc/callpb"
)

const (
	// unusedAllowanceSeconds covers two attempts of each call that has waited for the default timeout.
	unusedAllowanceSeconds = 10
	// overflowResolution bounds the length of allowance.overflows.
	overflowResolution = 100 * time.Millisecond
)

// allowance is a token bucket with a burst of one second, whose overflow fills a second one.
// So the long-term rate holds whichever of them a client asks for. The zero value is full.
type allowance struct {
	tokens, unusedTokens float64
	updateTime           time.Time
	// overflows records when tokens overflowed in the last unusedAllowanceSeconds, oldest first.
	overflows []overflow
}

// overflow is the part of an interval's unused tokens that no follower read has been charged to.
type overflow struct {
	startTime, endTime time.Time
	tokens             float64
}

// chargeCall reports whether call is within the limit of callsPerSecond.
func (a *allowance) chargeCall(call *callpb.Call, callsPerSecond float64, now time.Time) (isAdmitted bool) {
	a.refillTokens(callsPerSecond, now)
	source := &a.tokens
	if call.ChargeUnusedAllowance && a.unusedTokens >= 1 {
		source = &a.unusedTokens
	}
	isAdmitted = *source >= 1
	onlyReadsTime := call.CommitDeadline == callpb.PassedDeadline && call.Request.IsMutation()
	if isAdmitted && !onlyReadsTime {
		*source--
	}
	return isAdmitted
}

// chargeFollowerReads charges count reads that followers have answered within age before now. They use the
// tokens that have overflowed since then, as if charged at once. The rest becomes a debt of at most one second.
func (a *allowance) chargeFollowerReads(count uint32, age time.Duration, callsPerSecond float64, now time.Time) {
	a.refillTokens(callsPerSecond, now)
	debt, startTime := float64(count), now.Add(-age)
	for i := a.findOverflowIndex(startTime); i < len(a.overflows) && debt > 0; i++ {
		source := &a.overflows[i]
		payment := min(debt, source.tokens, source.endTime.Sub(startTime).Seconds()*callsPerSecond, a.unusedTokens)
		source.tokens -= payment
		a.unusedTokens -= payment
		debt -= payment
	}
	a.tokens = max(a.tokens-debt, -callsPerSecond)
}

func (a *allowance) refillTokens(callsPerSecond float64, now time.Time) {
	tokens := a.tokens + now.Sub(a.updateTime).Seconds()*callsPerSecond
	if tokens > callsPerSecond {
		a.unusedTokens = min(a.unusedTokens+tokens-callsPerSecond, unusedAllowanceSeconds*callsPerSecond)
		a.recordOverflow(tokens-callsPerSecond, now)
	}
	a.tokens, a.updateTime = min(tokens, callsPerSecond), now
}

// recordOverflow adds the tokens that have overflowed between a.updateTime and now.
func (a *allowance) recordOverflow(tokens float64, now time.Time) {
	if last := len(a.overflows) - 1; last >= 0 && now.Sub(a.overflows[last].startTime) < overflowResolution {
		a.overflows[last].endTime = now
		a.overflows[last].tokens += tokens
		return
	}
	expiredCount := a.findOverflowIndex(now.Add(-unusedAllowanceSeconds * time.Second))
	a.overflows = append(slices.Delete(a.overflows, 0, expiredCount), overflow{a.updateTime, now, tokens})
}

// findOverflowIndex returns the index of the first overflow that ended at or after startTime.
func (a *allowance) findOverflowIndex(startTime time.Time) int {
	index, _ := slices.BinarySearchFunc(a.overflows, startTime,
		func(o overflow, target time.Time) int { return o.endTime.Compare(target) })
	return index
}
