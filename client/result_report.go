package client

import (
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

const (
	// resultReportInterval lets a busy session merge equal results before it sends them.
	resultReportInterval = 50 * time.Millisecond
	// maxResultAge keeps an idle client from reporting an incident long after its end.
	maxResultAge = time.Minute
	// A call that is canceled within minCountedCancelDelay says nothing about the region.
	minCountedCancelDelay = 100 * time.Millisecond
)

// CallResult is how a call to one cell ended, after routing and all retries.
type CallResult struct {
	Method   string
	Cell     CellID
	Duration time.Duration
	// Failure is REASON_UNSPECIFIED if the call was answered, even with an error such as NO_SUCH_KEY.
	Failure cellindexv1.Error_Reason
}

// resultReport is the part of a session that tells the cell's leader how calls ended.
// It adds a few bytes to a later call, and never sends a message of its own.
type resultReport struct {
	results                        callpb.Results
	overloadedAccount              string
	lastResultTime, nextReportTime time.Duration
}

// describeResult reports false for a call that its caller abandoned early.
func (c *call) describeResult(now time.Duration) (result CallResult, isCounted bool) {
	result = CallResult{Method: c.method, Cell: c.cell, Duration: now - c.startTime}
	if c.failure.GetOutcome() != cellindexv1.Error_REJECTED {
		result.Failure = c.failure.GetReason()
	}
	return result, !c.expired || now >= min(c.expiryTime, c.startTime+minCountedCancelDelay)
}

func (r *resultReport) addCall(c *call, now time.Duration, observe func(CallResult)) {
	result, isCounted := c.describeResult(now)
	if !isCounted {
		return
	}
	r.lastResultTime = now
	r.results.Add(callpb.NewResult(result.Method, result.Failure, result.Duration))
	if result.Failure == cellindexv1.Error_OVERLOADED && len(c.account) <= callpb.MaxReportedAccountSize {
		r.overloadedAccount = c.account
	}
	if observe != nil {
		observe(result)
	}
}

// moveTo adds the report to message if it is due. message must be sent before the next addCall.
func (r *resultReport) moveTo(message *callpb.Call, now time.Duration) {
	if now < r.nextReportTime || len(r.results) == 0 {
		return
	}
	if now-r.lastResultTime < maxResultAge {
		message.Results, message.OverloadedAccount = r.results, r.overloadedAccount
	}
	*r = resultReport{results: r.results[:0], nextReportTime: now + resultReportInterval}
}
