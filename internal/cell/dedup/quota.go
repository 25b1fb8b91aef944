package dedup

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// maxResultCount bounds a leader's table at about 256 MiB.
const maxResultCount = 8 << 20

// accountShard is the start of a routing key, which identifies one shard of an account.
type accountShard [8]byte

// quota divides a cell's capacity for results among accounts. A result is never
// dropped early. Instead, a shard is refused once it holds as many results as remain
// free, so n busy shards leave 1/(n+1) of the capacity to those that hold less.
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
	if heldCount < freeCount {
		return nil
	}
	return cellindexv1.Errorf(cellindexv1.Error_OVERLOADED,
		"the cell retains %d results for this account's retries, and has room for %d more for all accounts; "+
			"a result expires sooner if the call sets commit_deadline with request_id", heldCount, max(freeCount, 0))
}

func (q *quota) addResult(key routing.Key, expiry slot) {
	counts := q.slotCounts[expiry]
	if counts == nil {
		counts = map[accountShard]int{}
		q.slotCounts[expiry] = counts
	}
	counts[accountShard(key[:])]++
	q.shardCounts[accountShard(key[:])]++
	q.totalCount++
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
