// Package requestlimit bounds the memory that a server spends on requests and their replies.
//
// An entry of a repeated field takes 2 bytes on the wire and over 100 once it is
// decoded, so a limit on the size alone bounds little. Each request is also limited
// in its number of entries, which are counted before anything is decoded. From its
// first byte until its reply, it reserves memory from a budget for all requests.
package requestlimit

import (
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const (
	// The largest valid IndexService request has 1.4 MiB, or 10,000 entries. Up to
	// these limits an invalid one is decoded, and gets an error that names its field.
	MaxIndexRequestSize = 4 << 20
	MaxIndexEntryCount  = 1 << 14
	// maxEntryCount applies to the other services. It fits the routing map of a full region.
	maxEntryCount = 1 << 19

	// A byte is held twice, encoded and decoded. entryCost is typical of a decoded entry.
	byteCost  = 2
	entryCost = 128
	// A request that costs more than maxSmallCost leaves a quarter of the budget to smaller ones.
	maxSmallCost = 32 << 10

	// Data calls get 1/heapDivisor of a heap, and at least minIndexCapacity, which fits the largest binary request.
	heapDivisor      = 3
	minIndexCapacity = 24 << 20

	peerPackagePrefix = "cellindex.peer."
)

// Limiter holds the budgets of one server. They are separate, so that data calls
// cannot stop replication or administration. It is safe for concurrent use.
type Limiter struct {
	Index, peer, other Budget
	// replies holds those of the IndexService. It has half the capacity of Index.
	replies replyBacklog
}

// NewLimiter returns a Limiter with nothing reserved.
func NewLimiter() *Limiter {
	return &Limiter{
		Index: Budget{maxSize: MaxIndexRequestSize, maxEntryCount: MaxIndexEntryCount, capacity: 256 << 20},
		peer:  Budget{maxSize: 64 << 20, maxEntryCount: maxEntryCount, capacity: 256 << 20},
		other: Budget{maxSize: 16 << 20, maxEntryCount: maxEntryCount, capacity: 128 << 20},

		replies: replyBacklog{
			sizes: make(map[*ReplyShare]int64), callerSizes: make(map[Caller]int64), capacity: 128 << 20,
		},
	}
}

// FitHeap lowers the budget of data calls to their share of heapBytes, unless that is 0.
// It must precede the first request.
func (l *Limiter) FitHeap(heapBytes int64) {
	if heapBytes > 0 {
		l.Index.capacity = min(l.Index.capacity, max(heapBytes/heapDivisor, minIndexCapacity))
		l.replies.capacity = l.Index.capacity / 2
	}
}

func (l *Limiter) selectBudget(request proto.Message) *Budget {
	if _, isIndexRequest := request.(cellindexv1.RequestBody); isIndexRequest {
		return &l.Index
	}
	if strings.HasPrefix(string(proto.MessageName(request)), peerPackagePrefix) {
		return &l.peer
	}
	return &l.other
}

// Budget limits each request of a group of services, and the sum of those in flight.
type Budget struct {
	maxSize, maxEntryCount int
	capacity               int64
	reserved               atomic.Int64
	shares                 shareTable
	callers                callerTable
}

// NewReservation returns an empty reservation, which the caller must release.
func (b *Budget) NewReservation() Reservation { return Reservation{budget: b} }

// Reservation is the share of a Budget that one request holds. It is not safe for concurrent use.
type Reservation struct {
	budget *Budget
	cost   int64
	// shareCost is 0 unless AssignShare has counted r for share.
	share     accountShare
	shareCost int64
	shareTime time.Time
	// callerCost is the part of cost that counts for caller.
	caller     Caller
	callerCost int64
}

// Grow reserves the memory for further bytes and entries, or returns OVERLOADED.
func (r *Reservation) Grow(size, entryCount int) error {
	added, limit := int64(size*byteCost+entryCount*entryCost), r.budget.capacity
	if r.cost+added > maxSmallCost {
		limit -= limit / 4
	}
	reserved := r.budget.reserved.Add(added)
	if added > 0 && reserved > limit {
		r.budget.reserved.Add(-added)
		return cellindexv1.Errorf(cellindexv1.Error_OVERLOADED,
			"the requests in progress on the server need more than its limit of %d MiB", limit>>20)
	}
	if err := r.addCallerCost(added); err != nil {
		r.budget.reserved.Add(-added)
		return err
	}
	r.cost += added
	return nil
}

// Release empties r. It accepts the zero Reservation.
func (r *Reservation) Release() {
	r.DetachCaller()
	if r.shareCost > 0 {
		r.budget.shares.removeRequest(r.share, r.shareCost, time.Since(r.shareTime))
		r.shareCost = 0
	}
	if r.cost > 0 {
		r.budget.reserved.Add(-r.cost)
		r.cost = 0
	}
}

func newInvalidArgument(format string, arguments ...any) *cellindexv1.Error {
	return cellindexv1.Errorf(cellindexv1.Error_INVALID_ARGUMENT, format, arguments...)
}
