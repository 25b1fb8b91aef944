package dedup

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// maxResultCount bounds a leader's table at about 256 MiB. After a move it can hold half as much again.
	maxResultCount = 8 << 20
	// A result counts once for each weightUnitSize whole bytes, which bounds what a new leader reads.
	weightUnitSize = 128
	// reserveShareCount is the number of parts of the reserve, of which a shard can hold one.
	reserveShareCount = 16
)

// accountShard is the start of a routing key, which identifies one shard of an account.
type accountShard [8]byte

// quota divides a cell's capacity for results among accounts. A result is never
// dropped early. Instead, a shard is refused once it holds as many results as remain
// free, so n busy shards leave 1/(n+1) of the capacity to those that hold less.
//
// A move adds results that were admitted elsewhere. For them, a reserve of half the capacity
// follows it. Moves may fill half of the reserve, and the rest keeps small shards writing.
type quota struct {
	capacity int
	// totalCount and shardCounts are sums of slotCounts, which covers each unexpired slot.
	totalCount  int
	shardCounts map[accountShard]int
	slotCounts  map[slot]map[accountShard]int
}

func newQuota(capacity int) quota {
	return quota{capacity: capacity, shardCounts: map[accountShard]int{}, slotCounts: map[slot]map[accountShard]int{}}
}

func (q *quota) checkCapacity(key routing.Key) *cellindexv1.Error {
	heldCount, freeCount := q.shardCounts[accountShard(key[:])], q.capacity-q.totalCount
	if heldCount < max(freeCount, (freeCount+q.capacity/2)/reserveShareCount) {
		return nil
	}
	return cellindexv1.Errorf(cellindexv1.Error_OVERLOADED,
		"the cell retains %d results for this account's retries, and has room for %d more for all accounts; "+
			"a result expires sooner if the call sets commit_deadline with request_id", heldCount, max(freeCount, 0))
}

func (q *quota) canImport() bool { return q.totalCount < q.capacity+q.capacity/4 }

// addResult removes a result if weight is negative.
func (q *quota) addResult(key routing.Key, expiry slot, weight int) {
	counts := q.slotCounts[expiry]
	if counts == nil {
		counts = map[accountShard]int{}
		q.slotCounts[expiry] = counts
	}
	counts[accountShard(key[:])] += weight
	q.shardCounts[accountShard(key[:])] += weight
	q.totalCount += weight
}

// expireBefore releases the results of the slots below firstSlot.
func (q *quota) expireBefore(firstSlot slot) (expiredCount int) {
	for expiry, counts := range q.slotCounts {
		if expiry >= firstSlot {
			continue
		}
		for shard, count := range counts {
			expiredCount += count
			q.shardCounts[shard] -= count
			if q.shardCounts[shard] == 0 {
				delete(q.shardCounts, shard)
			}
		}
		delete(q.slotCounts, expiry)
	}
	q.totalCount -= expiredCount
	return expiredCount
}
