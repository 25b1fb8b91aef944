package dedup

import (
	"cmp"
	"fmt"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/prefetch"
)

// Match is what a cell retains for the request ID of a mutation.
type Match struct {
	// Identity is the one under which the mutation's result is stored, or must be added.
	Identity Identity
	// IsReused is true if a different request with the same request ID has an unexpired result.
	IsReused bool
	// MayShareLocation is true if that request can have offered the same location.
	MayShareLocation bool
	// UnappliedKeys is nil unless a DeleteObjects has results for other keys than its partition key. It is then
	// the widest range around that key which none of them covers.
	UnappliedKeys *cellindexv1.KeyRange
	// IsFound is true if the mutation itself has one, which the remaining fields describe.
	IsFound bool
	Result
	// ExpiryTime is a cell time.
	ExpiryTime time.Duration
	// HasFullWindow is that of the result's Retention.
	HasFullWindow bool
}

// IsPartial reports whether the mutation has a result that covers only some keys.
func (m *Match) IsPartial() bool { return m.UnappliedKeys != nil || m.getCoveredKeys() != nil }

// LimitUnappliedKeys returns the intersection of UnappliedKeys and limit, which may be nil.
func (m *Match) LimitUnappliedKeys(limit *cellindexv1.KeyRange) *cellindexv1.KeyRange {
	if m.UnappliedKeys == nil || limit == nil {
		return cmp.Or(m.UnappliedKeys, limit)
	}
	limited := &cellindexv1.KeyRange{Start: max(m.UnappliedKeys.Start, limit.Start), End: m.UnappliedKeys.End}
	if limit.End != "" && limited.Contains(limit.End) {
		limited.End = limit.End
	}
	return limited
}

// Find returns what is retained for identity. timeOffset is the current Retention.TimeOffset of its span.
func (r *Results) Find(reader kv.Reader, identity Identity, timeOffset time.Duration) (Match, error) {
	match, err := r.findIdentity(reader, identity, timeOffset)
	if match.IsFound || err != nil {
		return match, err
	}
	rejection, err := r.findIdentity(reader, identity.deriveForReuse(), timeOffset)
	match.UnappliedKeys = match.LimitUnappliedKeys(rejection.UnappliedKeys)
	if rejection.IsFound || match.IsReused {
		rejection.IsReused, rejection.MayShareLocation = match.IsReused, match.MayShareLocation
		rejection.UnappliedKeys = match.UnappliedKeys
		return rejection, err
	}
	return match, err
}

// QueueEntries adds the first memory that Find reads for identity to queue.
func (r *Results) QueueEntries(queue *prefetch.Queue, identity Identity) {
	r.table.queueEntry(queue, identity.requestHash)
	r.table.queueEntry(queue, identity.deriveForReuse().requestHash)
}

func (r *Results) findIdentity(reader kv.Reader, identity Identity, timeOffset time.Duration) (match Match, err error) {
	match.Identity = identity
	var latest outcome
	var decodeErr error
	var scanned pageSet
	for id := range r.table.findPages(identity.requestHash) {
		if !scanned.addPage(id) {
			continue // The parts of a DeleteObjects share a request hash, and often a page.
		}
		err := r.scanRequest(reader, id, identity, func(candidate item) {
			stored := candidate.decodeOutcome()
			expiryTime := stored.getExpiryTime(id.slot, timeOffset)
			covered, err := stored.decodeCoveredKeys()
			decodeErr = cmp.Or(decodeErr, err)
			switch {
			case expiryTime < r.now:
			case candidate.fingerprint() != identity.fingerprint:
				match.IsReused = true
				match.MayShareLocation = match.MayShareLocation || stored.mayHaveLocation(identity.locationHash)
			case !covered.Contains(identity.partitionKey):
				match.excludeKeys(covered)
			case covered == nil && latest.flags&flagPartial != 0:
				// Before protocol version 6, the rejection of another partition had no range.
			case expiryTime >= match.ExpiryTime || (covered != nil && latest.flags&flagPartial == 0):
				match.IsFound, match.ExpiryTime, latest = true, expiryTime, stored
			}
		})
		if err = cmp.Or(err, decodeErr); err != nil {
			return Match{}, err
		}
	}
	if match.IsFound {
		match.HasFullWindow = latest.flags&flagFullWindow != 0
		match.Result, err = latest.decodeResult()
	}
	return match, err
}

// pageSet allocates only for a second page. The zero value is empty.
type pageSet struct {
	first  pageID
	isUsed bool
	others map[pageID]bool
}

// addPage returns false if s has id already.
func (s *pageSet) addPage(id pageID) bool {
	switch {
	case !s.isUsed:
		s.first, s.isUsed = id, true
	case id == s.first || s.others[id]:
		return false
	case s.others == nil:
		s.others = map[pageID]bool{id: true}
	default:
		s.others[id] = true
	}
	return true
}

// excludeKeys narrows UnappliedKeys by a range that does not contain the partition key.
func (m *Match) excludeKeys(applied *cellindexv1.KeyRange) {
	m.UnappliedKeys = cmp.Or(m.UnappliedKeys, &cellindexv1.KeyRange{})
	if applied.Start <= m.Identity.partitionKey {
		m.UnappliedKeys.Start = max(m.UnappliedKeys.Start, applied.End)
	} else if m.UnappliedKeys.Contains(applied.Start) {
		m.UnappliedKeys.End = applied.Start
	}
}

// scanRequest visits the items of a page that have the routing key and the request ID of identity.
func (r *Results) scanRequest(reader kv.Reader, id pageID, identity Identity, visit func(item)) error {
	page, err := r.readPage(reader, id)
	if err != nil {
		return err
	}
	return scanPage(page, func(candidate item) {
		if candidate.requestHash() == identity.requestHash && candidate.routingKey() == identity.key {
			visit(candidate)
		}
	})
}

func (r *Results) readPage(reader kv.Reader, id pageID) ([]byte, error) {
	if id.sequence == r.sequence {
		return r.getPendingPage(id.slot).items, nil
	}
	page, found, err := reader.Get(id.appendKey(nil))
	if err == nil && !found {
		err = fmt.Errorf("%w: page %d of slot %d is missing", ErrCorrupt, id.sequence, id.slot)
	}
	return page, err
}
