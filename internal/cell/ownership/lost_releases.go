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
	// ReleasedTime is the highest span time that a known limit of a lost state or an earlier owner has reached, or 0.
	ReleasedTime time.Duration
	// ReleasedElapsedTime takes its place for a limit before the last resumption, whose span time the jump has hidden.
	// Like the time of a garbage record, it omits Record.SkippedTime.
	ReleasedElapsedTime time.Duration
	// HasFreedLocations means that a recovery has left versions whose locations can have been freed.
	HasFreedLocations bool
}

// GetLineage returns a value that two states of a span share only if ReleasedTime covers every recovery between
// them. It is the ResumeTime of the last resumption without a proof, or negative if that has restored the region.
func (r Record) GetLineage() time.Duration {
	if r.LineageResumeTime == r.ResumeTime {
		return r.Lineage
	}
	return r.ResumeTime
}

// AddRelease returns the LostReleases of r after its cell can have released locations up to cellTime. From ResumeTime
// on, that includes the locations of all writes which the resumption has lost.
func (r Record) AddRelease(cellTime time.Duration) LostReleases {
	if spanTime := cellTime + r.TimeOffset; spanTime >= r.ResumeTime {
		r.ReleasedTime = max(r.ReleasedTime, spanTime)
	} else {
		r.ReleasedElapsedTime = max(r.ReleasedElapsedTime, spanTime-r.SkippedTime)
	}
	return r.LostReleases
}

// RecordRelease applies AddRelease to the resumed parts of span, so that a handoff passes it to the next owner.
func (s *State) RecordRelease(span routing.Span, cellTime time.Duration) *State {
	next := s
	for _, record := range s.clipRecords(span) {
		if record.Cell == s.Cell && record.HistoryID != 0 {
			record.LostReleases, next = record.AddRelease(cellTime), next.clone()
			next.setRecord(record)
		}
	}
	return next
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
		resumed.HasFreedLocations = resumed.HasFreedLocations || (proof.HasFreedLocations && resumed.Cell == s.Cell)
		if proof.Lineage != 0 && resumed.Cell == s.Cell {
			resumed.Lineage, resumed.LineageResumeTime = time.Duration(proof.Lineage), resumed.ResumeTime
		}
		earlier := previous.FindOwned(resumed.Span.Start())
		if earlier == nil || len(routing.SpanSet{resumed.Span}.Subtract(provenSpans)) > 0 {
			continue
		}
		if proof.LostCellTime != nil {
			released := earlier.AddRelease(time.Duration(*proof.LostCellTime))
			released.HasFreedLocations = resumed.HasFreedLocations
			resumed.LostReleases = released
		}
		if proof.IsVerified {
			resumed.Lineage, resumed.LineageResumeTime = earlier.GetLineage(), resumed.ResumeTime
		}
	}
	return next, nil
}

// DateCopy returns the record of the data that s has of position, and the span time up to which that data is complete.
// now is the cell time of s. It refuses a position that s neither owns nor has handed off.
func (s *State) DateCopy(position routing.Position, now time.Duration) (Record, time.Duration, error) {
	if record := s.FindOwned(position); record != nil {
		return *record, now + record.TimeOffset, nil
	}
	for _, outgoing := range s.Outgoing {
		if outgoing.Phase != HandedOff || !outgoing.Span.Contains(position) {
			continue
		}
		verified, err := verifyHandoff(outgoing.Move, outgoing.Proof)
		if err != nil {
			return Record{}, 0, err
		}
		for _, record := range verified.records {
			if record.Span.Contains(position) {
				return record, verified.sourceTime + record.TimeOffset, nil
			}
		}
	}
	return Record{}, 0, newRefusal("%v has no complete copy of routing key %v", s.Cell, position)
}
