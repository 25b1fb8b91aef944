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

// limitScope has an empty bucket for the limit of an account. The zero value is the default of accounts.
type limitScope struct{ account, bucket string }

// limitTable holds the limits of one routing map.
type limitTable struct {
	source *routing.Map
	limits map[limitScope]*rateLimit
}

type rateLimit struct {
	callsPerSecond uint32
	refusal        *cellindexv1.Error

	mutex      sync.Mutex
	allowances allowanceTable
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
	if account == "" {
		return nil, false // The call spans accounts.
	}
	accountLimit := limits[limitScope{account: account}]
	if accountLimit == nil {
		accountLimit = limits[limitScope{}]
	}
	if bucket != "" {
		bucketLimit := limits[limitScope{account, bucket}]
		refusal = bucketLimit.chargeCall(call)
		bucketLimit.chargeFollowerReads(call, call.BucketFollowerReadCount, call.BucketFollowerReadAgeMilliseconds)
	}
	if refusal == nil {
		refusal = accountLimit.chargeCall(call)
		isAccountLimited = refusal != nil
	}
	accountLimit.chargeFollowerReads(call, call.AccountFollowerReadCount, call.AccountFollowerReadAgeMilliseconds)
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
	} else if setting.Account == "" {
		subject = "each account"
	}
	return &rateLimit{
		callsPerSecond: setting.CallsPerSecond,
		refusal: cellindexv1.Errorf(cellindexv1.Error_RATE_LIMITED,
			"an operator has limited %s to %d calls/s", subject, setting.CallsPerSecond),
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
	now, isFollowerRead := time.Now(), call.AllowFollower && call.Request.IsObjectRead()
	key := allowanceKey{call.Request.Account(), routing.CellID(call.Cell), isFollowerRead}
	if !l.allowances.findAllowance(key, now).chargeCall(call, float64(l.callsPerSecond), now) {
		return l.refusal
	}
	return nil
}

// chargeFollowerReads does nothing if l is nil.
func (l *rateLimit) chargeFollowerReads(call *callpb.Call, count, ageMilliseconds uint32) {
	if l == nil || count == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	age := time.Duration(ageMilliseconds) * time.Millisecond
	now, key := time.Now(), allowanceKey{account: call.Request.Account(), cell: routing.CellID(call.Cell)}
	l.allowances.findAllowance(key, now).chargeFollowerReads(count, age, float64(l.callsPerSecond), now)
}
