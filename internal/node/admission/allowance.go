package admission

import (
	"time"

	"github.com/vokara/cellindex/internal/rpc/callpb"
)

// unusedAllowanceSeconds covers two attempts of each call that has waited for the default timeout.
const unusedAllowanceSeconds = 10

// allowance is a token bucket with a burst of one second, whose overflow fills a second one.
// So the long-term rate holds whichever of them a client asks for. The zero value is full.
type allowance struct {
	tokens, unusedTokens float64
	updateTime           time.Time
}

// chargeCall reports whether call is within the limit of callsPerSecond.
func (a *allowance) chargeCall(call *callpb.Call, callsPerSecond float64, now time.Time) (isAdmitted bool) {
	tokens := a.tokens + now.Sub(a.updateTime).Seconds()*callsPerSecond
	a.tokens, a.updateTime = min(tokens, callsPerSecond), now
	a.unusedTokens = min(a.unusedTokens+tokens-a.tokens, unusedAllowanceSeconds*callsPerSecond)

	source := &a.tokens
	if call.ChargeUnusedAllowance && a.unusedTokens >= 1 {
		source = &a.unusedTokens
	}
	isAdmitted = *source >= 1
	onlyReadsTime := call.CommitDeadline == callpb.PassedDeadline && call.Request.IsMutation()
	if isAdmitted && !onlyReadsTime {
		*source--
	}
	// The reads that followers have answered become a debt of at most one second.
	a.tokens = max(a.tokens-float64(call.BucketFollowerReadCount), -callsPerSecond)
	return isAdmitted
}
