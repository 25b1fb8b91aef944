package ownership

import (
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// LostReleases is what the recoveries of a span know about the garbage that its lost states have released.
// A bucket's own record of its deliveries lacks that garbage.
//
// A resumption that does not update it starts a new lineage, so a missing proof is never a pass.
type LostReleases struct {
	// Lineage is the result of Record.GetLineage while Record.ResumeTime equals LineageResumeTime.
	Lineage, LineageResumeTime time.Duration
	// ReleasedTime is the highest time that a known limit of a lost state has reached, or 0. Like the time of
	// a garbage record, it omits Record.SkippedTime.
	ReleasedTime time.Duration
	// PassedResumeTime is the latest Record.ResumeTime that such a limit has reached, or 0.
	PassedResumeTime time.Duration
}

// GetLineage returns a value that two states of a span share only if ReleasedTime covers every recovery between
// them. It is the ResumeTime of the last resumption without a proof.
func (r Record) GetLineage() time.Duration {
	if r.LineageResumeTime == r.ResumeTime {
		return r.Lineage
	}
	return r.ResumeTime
}

// AddPassedResumption returns r after its cell can have released locations up to cellTime. Beyond ResumeTime that
// includes those of the writes which the resumption has lost, and of which no garbage record exists.
func (r Record) AddPassedResumption(cellTime time.Duration) Record {
	if cellTime+r.TimeOffset >= r.ResumeTime {
		r.PassedResumeTime = max(r.PassedResumeTime, r.ResumeTime)
	}
	return r
}

// ApplyRecoveryProof updates the LostReleases of s, which ResumeSpans has made of previous.
func (s *State) ApplyRecoveryProof(previous *State, proof *peerpb.RecoveryProof) (*State, error) {
	spans, err := parseAll(proof.Spans, routing.ParseSpan)
	if err != nil {
		return nil, err
	}
	next, provenSpans := s.clone(), routing.NewSpanSet(spans...)
	next.Records = slices.Clone(s.Records)
	for i := range next.Records {
		resumed := &next.Records[i]
		earlier := previous.FindOwned(resumed.Span.First)
		if earlier == nil || len(routing.SpanSet{resumed.Span}.Subtract(provenSpans)) > 0 {
			continue
		}
		if proof.LostCellTime != nil {
			limit := time.Duration(*proof.LostCellTime)
			resumed.ReleasedTime = max(resumed.ReleasedTime, limit+earlier.GetElapsedTimeOffset())
			resumed.PassedResumeTime = earlier.AddPassedResumption(limit).PassedResumeTime
		}
		if proof.IsVerified {
			resumed.Lineage, resumed.LineageResumeTime = earlier.GetLineage(), resumed.ResumeTime
		}
	}
	return next, nil
}

// DateCopy returns the record of the data that s has of key, and the time up to which that data is complete,
// without Record.SkippedTime. now is the cell time of s. It refuses a key that s neither owns nor has handed off.
func (s *State) DateCopy(key routing.Key, now time.Duration) (Record, time.Duration, error) {
	if record := s.FindOwned(key); record != nil {
		return *record, now + record.GetElapsedTimeOffset(), nil
	}
	for _, outgoing := range s.Outgoing {
		if outgoing.Phase != HandedOff || !outgoing.Span.Contains(key) {
			continue
		}
		verified, err := verifyHandoff(outgoing.Move, outgoing.Proof)
		if err != nil {
			return Record{}, 0, err
		}
		for _, record := range verified.records {
			if record.Span.Contains(key) {
				return record, verified.sourceTime + record.GetElapsedTimeOffset(), nil
			}
		}
	}
	return Record{}, 0, newRefusal("%v has no complete copy of routing key %v", s.Cell, key)
}
