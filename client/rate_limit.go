package client

import (
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

const (
	// rateLimitPause costs no throughput, because a node accumulates a second of unused allowance.
	rateLimitPause = 100 * time.Millisecond
	// An entry of a recentMap lasts for one to two generations after it was last set.
	generationDuration = time.Second
)

// limitScope has an empty bucket for the calls that only the limit of their account covers.
type limitScope struct{ account, bucket string }

func (c *call) getLimitScope() limitScope { return limitScope{c.account, c.request.Bucket()} }

// recentMap forgets the entries that are not set again. The zero value is empty.
type recentMap[V any] struct {
	current, previous map[limitScope]V
	generation        int64
}

func (m *recentMap[V]) expireEntries(now time.Duration) {
	generation := int64(now / generationDuration)
	if generation > m.generation+1 {
		m.current = nil
	}
	if generation > m.generation {
		*m = recentMap[V]{previous: m.current, generation: generation}
	}
}

func (m *recentMap[V]) getEntry(c *call, now time.Duration) (value V) {
	m.expireEntries(now)
	if m.current == nil && m.previous == nil {
		return value
	}
	scope := c.getLimitScope()
	if value, found := m.current[scope]; found {
		return value
	}
	return m.previous[scope]
}

func (m *recentMap[V]) setEntry(c *call, value V, now time.Duration) {
	m.expireEntries(now)
	if m.current == nil {
		m.current = make(map[limitScope]V)
	}
	m.current[c.getLimitScope()] = value
}

// rateLimitCache is the part of a session that repeats the cell's RATE_LIMITED answers
// for up to rateLimitPause. A refusal by the node costs it almost as much as a read.
type rateLimitCache struct {
	refusals recentMap[cachedRefusal]
	// followerReadCounts holds the next values of Call.bucket_follower_read_count.
	followerReadCounts recentMap[uint32]
}

type cachedRefusal struct {
	failure    *cellindexv1.Error
	expiryTime time.Duration
}

func (r *rateLimitCache) addRefusal(c *call, now time.Duration) {
	if r.findRefusal(c, now) == nil {
		r.refusals.setEntry(c, cachedRefusal{c.failure, now + rateLimitPause}, now)
	}
}

// findRefusal returns nil if the cell must decide.
func (r *rateLimitCache) findRefusal(c *call, now time.Duration) *cellindexv1.Error {
	if refusal := r.refusals.getEntry(c, now); now < refusal.expiryTime {
		return refusal.failure
	}
	return nil
}

// wasRefused reports whether the bucket of c is at its limit. Only the leader can enforce that exactly.
func (r *rateLimitCache) wasRefused(c *call, now time.Duration) bool {
	return r.refusals.getEntry(c, now).failure != nil
}

func (r *rateLimitCache) addFollowerRead(c *call, now time.Duration) {
	r.followerReadCounts.setEntry(c, r.followerReadCounts.getEntry(c, now)+1, now)
}

// describeChargeLocked sets the fields by which the leader's rate limits count an attempt of c.
func (s *session) describeChargeLocked(c *call, message *callpb.Call) {
	// The calls that have waited for a leader arrive together, and can exceed the burst of a limit.
	message.ChargeUnusedAllowance = c.isCharged || s.search.leader.startTime-c.startTime >= silenceTimeout
	c.isCharged = c.isCharged || c.commitDeadline != callpb.PassedDeadline
	message.BucketFollowerReadCount = s.limits.followerReadCounts.getEntry(c, s.now)
	if message.BucketFollowerReadCount > 0 {
		s.limits.followerReadCounts.setEntry(c, 0, s.now)
	}
}
