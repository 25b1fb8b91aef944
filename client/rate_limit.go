package client

import (
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

// An entry of a recentMap lasts for one to two generations after it was last set. One generation
// of allowance pays for a burst of reads on each of three replicas, so older counts can be dropped.
const generationDuration = 3 * time.Second

// limitScope has an empty bucket for the calls that only the limit of their account covers.
type limitScope struct{ account, bucket string }

func (c *call) getLimitScope() limitScope { return limitScope{c.account, c.request.Bucket()} }

func (c *call) getAccountScope() limitScope { return limitScope{account: c.account} }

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

func (m *recentMap[V]) getEntry(scope limitScope, now time.Duration) V {
	m.expireEntries(now)
	if value, found := m.current[scope]; found {
		return value
	}
	return m.previous[scope]
}

func (m *recentMap[V]) setEntry(scope limitScope, value V, now time.Duration) {
	m.expireEntries(now)
	if m.current == nil {
		m.current = make(map[limitScope]V)
	}
	m.current[scope] = value
}

func (m *recentMap[V]) takeEntry(scope limitScope, now time.Duration) V {
	value := m.getEntry(scope, now)
	delete(m.current, scope)
	delete(m.previous, scope)
	return value
}

// rateLimitCache is the part of a session that repeats the cell's RATE_LIMITED answers
// for up to backoffInterval. A refusal by the node costs it almost as much as a read.
type rateLimitCache struct {
	refusals recentMap[cachedRefusal]
	// limitedAccounts holds the accounts that have exceeded their own limit, not only that of a bucket.
	limitedAccounts recentMap[bool]
	// bucketReads and accountReads count each follower read once. An account can be at its
	// limit although none of its buckets is called often enough to report its reads.
	bucketReads, accountReads recentMap[unreportedReads]
}

// unreportedReads describes the follower reads of a limitScope that the leader has not been told about.
type unreportedReads struct {
	count         uint32
	firstReadTime time.Duration
}

func (u unreportedReads) addRead(now time.Duration) unreportedReads {
	if u.count == 0 {
		u.firstReadTime = now
	}
	u.count++
	return u
}

func (u unreportedReads) buildReport(now time.Duration) (count, ageMilliseconds uint32) {
	if u.count == 0 {
		return 0, 0
	}
	return u.count, uint32((now - u.firstReadTime).Milliseconds())
}

type cachedRefusal struct {
	failure    *cellindexv1.Error
	expiryTime time.Duration
}

func (r *rateLimitCache) addRefusal(c *call, now time.Duration) {
	if r.findRefusal(c, now) == nil {
		r.refusals.setEntry(c.getLimitScope(), cachedRefusal{c.failure, now + backoffInterval}, now)
	}
}

func (r *rateLimitCache) addAccountRefusal(c *call, now time.Duration) {
	r.limitedAccounts.setEntry(c.getAccountScope(), true, now)
}

// findRefusal returns nil if the cell must decide.
func (r *rateLimitCache) findRefusal(c *call, now time.Duration) *cellindexv1.Error {
	if refusal := r.refusals.getEntry(c.getLimitScope(), now); now < refusal.expiryTime {
		return refusal.failure
	}
	return nil
}

// wasRefused reports whether the bucket or account of c is at its limit. Only the leader can enforce that exactly.
func (r *rateLimitCache) wasRefused(c *call, now time.Duration) bool {
	return r.refusals.getEntry(c.getLimitScope(), now).failure != nil ||
		r.limitedAccounts.getEntry(c.getAccountScope(), now)
}

func (r *rateLimitCache) addFollowerRead(c *call, now time.Duration) {
	bucket, account := c.getLimitScope(), c.getAccountScope()
	r.bucketReads.setEntry(bucket, r.bucketReads.getEntry(bucket, now).addRead(now), now)
	r.accountReads.setEntry(account, r.accountReads.getEntry(account, now).addRead(now), now)
}

// describeChargeLocked sets the fields by which the leader's rate limits count an attempt of c.
func (s *session) describeChargeLocked(c *call, message *callpb.Call) {
	// The calls that have waited for a leader arrive together, and can exceed the burst of a limit.
	// They wait in the session while it has no leader, and in the connection while its leader is silent.
	waitDuration := max(s.search.leader.startTime-c.startTime, s.progress.getWaitDuration(s.now))
	message.ChargeUnusedAllowance = c.isCharged || waitDuration >= silenceTimeout
	c.isCharged = c.isCharged || c.commitDeadline != callpb.PassedDeadline
	reads := s.limits.bucketReads.takeEntry(c.getLimitScope(), s.now)
	message.BucketFollowerReadCount, message.BucketFollowerReadAgeMilliseconds = reads.buildReport(s.now)
	reads = s.limits.accountReads.takeEntry(c.getAccountScope(), s.now)
	message.AccountFollowerReadCount, message.AccountFollowerReadAgeMilliseconds = reads.buildReport(s.now)
}
