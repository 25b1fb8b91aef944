package admission

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

// RateLimits enforces the operator's limits. They travel in the routing map, so they
// hold without the control cell and across restarts. Each cell counts its own calls,
// in bursts of one second. The zero value is usable.
type RateLimits struct {
	current atomic.Pointer[limitTable]
}

// limitScope has an empty bucket for the limit of an account.
type limitScope struct{ account, bucket string }

// limitTable holds the limits of one routing map.
type limitTable struct {
	source *routing.Map
	limits map[limitScope]*rateLimit
}

type rateLimit struct {
	callsPerSecond uint32
	refusal        *cellindexv1.Error

	mutex    sync.Mutex
	limiters map[allowanceKey]*allowance
}

// allowanceKey separates the reads that a replica answers as a follower. Clients report those to
// the leader, which the same replica may have become by then.
type allowanceKey struct {
	cell           routing.CellID
	isFollowerRead bool
}

// AdmitCall charges call to its bucket and then to its account, so that the excess of a
// bucket does not use up the allowance of the account. refusal is nil or RATE_LIMITED.
func (r *RateLimits) AdmitCall(
	routingMap *routing.Map, call *callpb.Call,
) (refusal *cellindexv1.Error, isAccountLimited bool) {
	limits := r.loadLimits(routingMap)
	if len(limits) == 0 {
		return nil, false
	}
	account, bucket := call.Request.Account(), call.Request.Bucket()
	accountLimit := limits[limitScope{account: account}]
	if bucket != "" {
		bucketLimit := limits[limitScope{account, bucket}]
		refusal = bucketLimit.chargeCall(call)
		bucketLimit.chargeFollowerReads(call.Cell, call.BucketFollowerReadCount, call.BucketFollowerReadAgeMilliseconds)
	}
	if refusal == nil {
		refusal = accountLimit.chargeCall(call)
		isAccountLimited = refusal != nil
	}
	accountLimit.chargeFollowerReads(call.Cell, call.AccountFollowerReadCount, call.AccountFollowerReadAgeMilliseconds)
	return refusal, isAccountLimited
}

func (r *RateLimits) loadLimits(routingMap *routing.Map) map[limitScope]*rateLimit {
	previous := r.current.Load()
	if previous != nil && previous.source == routingMap {
		return previous.limits
	}
	next := &limitTable{routingMap, make(map[limitScope]*rateLimit)}
	for _, setting := range peerpb.ReadSettings(routingMap.ControlBackup()).RateLimits {
		scope := limitScope{setting.Account, setting.Bucket}
		if previous != nil && previous.limits[scope].hasRate(setting.CallsPerSecond) {
			next.limits[scope] = previous.limits[scope]
		} else {
			next.limits[scope] = newRateLimit(setting)
		}
	}
	r.current.CompareAndSwap(previous, next)
	return next.limits
}

func newRateLimit(setting *cellindexv1.RateLimit) *rateLimit {
	subject := fmt.Sprintf("account %q", setting.Account)
	if setting.Bucket != "" {
		subject = fmt.Sprintf("bucket %q", setting.Bucket)
	}
	return &rateLimit{
		callsPerSecond: setting.CallsPerSecond,
		refusal: cellindexv1.Errorf(cellindexv1.Error_RATE_LIMITED,
			"an operator has limited %s to %d calls/s", subject, setting.CallsPerSecond),
		limiters: make(map[allowanceKey]*allowance),
	}
}

func (l *rateLimit) hasRate(callsPerSecond uint32) bool {
	return l != nil && l.callsPerSecond == callsPerSecond
}

// chargeCall admits every call if l is nil.
func (l *rateLimit) chargeCall(call *callpb.Call) *cellindexv1.Error {
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	key := allowanceKey{routing.CellID(call.Cell), call.AllowFollower && call.Request.IsObjectRead()}
	if !l.getAllowanceLocked(key).chargeCall(call, float64(l.callsPerSecond), time.Now()) {
		return l.refusal
	}
	return nil
}

// chargeFollowerReads does nothing if l is nil.
func (l *rateLimit) chargeFollowerReads(cell, count, ageMilliseconds uint32) {
	if l == nil || count == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	age := time.Duration(ageMilliseconds) * time.Millisecond
	key := allowanceKey{cell: routing.CellID(cell)}
	l.getAllowanceLocked(key).chargeFollowerReads(count, age, float64(l.callsPerSecond), time.Now())
}

func (l *rateLimit) getAllowanceLocked(key allowanceKey) *allowance {
	if l.limiters[key] == nil {
		l.limiters[key] = new(allowance)
	}
	return l.limiters[key]
}
