package ownership

import (
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
)

// A partition is the part of an owned record that lies in one bucket. A split or a merge changes no owner, so
// it raises no epoch: a recovery that forgets one finds no conflict with the routing map or with another cell.

// FindPartition returns the record of the partition that contains position, and whether the cell owns it.
func (s *State) FindPartition(position routing.Position) (partition Record, isOwned bool) {
	record := s.FindOwned(position)
	if record == nil {
		return Record{}, false
	}
	partition = *record
	partition.Span = record.Span.ClipToBucket(position.Key)
	return partition, true
}

// KeepsPartition reports whether s and previous both own position, in the same partition, epoch and history.
func (s *State) KeepsPartition(previous *State, position routing.Position) bool {
	before, wasOwned := previous.FindPartition(position)
	after, isOwned := s.FindPartition(position)
	return wasOwned && isOwned && before.Span == after.Span && before.Epoch == after.Epoch &&
		before.HistoryID == after.HistoryID
}

// Split makes boundary the start of a partition. It changes nothing if it is one.
func (s *State) Split(boundary routing.Position) (*State, error) {
	partition, err := s.requirePartition(boundary)
	if err != nil || partition.Span.Start() == boundary {
		return s, err
	}
	if err := s.checkNotMoving(partition.Span); err != nil {
		return s, err
	}
	lower, upper := partition, partition
	lower.Span.EndKey, upper.Span.StartKey = boundary.ObjectKey, boundary.ObjectKey
	next := s.clone()
	next.setRecord(lower)
	next.setRecord(upper)
	return next, nil
}

// Merge joins the two partitions that meet at boundary. It changes nothing if one partition has both sides.
// releasedTime is as for RecordRelease. historyID is new, and is used if the two histories differ.
func (s *State) Merge(boundary routing.Position, releasedTime time.Duration, historyID HistoryID) (*State, error) {
	upper, err := s.requirePartition(boundary)
	if err != nil || upper.Span.Start() != boundary {
		return s, err
	}
	span, err := s.extendToPreviousPartition(upper.Span)
	if err == nil {
		err = s.checkNotMoving(span)
	}
	if err != nil {
		return s, err
	}
	next := s.RecordRelease(span, releasedTime).clone()
	parts := next.clipRecords(span)
	merged := mergeRecords(parts[0], parts[1], historyID)
	merged.Span = span
	next.setRecord(merged)
	return next, nil
}

func (s *State) requirePartition(boundary routing.Position) (Record, error) {
	if err := routing.CheckBoundary(boundary.ObjectKey); err != nil || boundary.ObjectKey == "" {
		return Record{}, newRefusal("%v is no position inside a bucket", boundary)
	}
	partition, isOwned := s.FindPartition(boundary)
	if !isOwned {
		return Record{}, newRefusal("%v does not own position %v", s.Cell, boundary)
	}
	return partition, nil
}

func (s *State) extendToPreviousPartition(upper routing.Span) (routing.Span, error) {
	for _, record := range s.clipRecords(routing.SingleKeySpan(upper.First)) {
		if record.Cell == s.Cell && record.Span.End() == upper.Start() {
			return routing.NewSpan(record.Span.Start(), upper.End()), nil
		}
	}
	return upper, newRefusal("%v does not own the partition before %v", s.Cell, upper.Start())
}

func (s *State) checkNotMoving(span routing.Span) error {
	for _, move := range s.ListMoves() {
		if move.Span.Overlaps(span) {
			return newRefusal("%v must end first", move)
		}
	}
	return nil
}

// checkWholePartitions refuses an owned span that has only a part of some partition.
func (s *State) checkWholePartitions(span routing.Span) error {
	for _, bound := range [...]routing.Position{span.Start(), span.End()} {
		if record := s.FindOwned(bound); bound.IsInsideBucket() && record != nil && record.Span.Start() != bound {
			return newRefusal("%v has no partition that starts at %v", s.Cell, bound)
		}
	}
	return nil
}

// mergeRecords returns a record in which, for the keys of both a and b, no passed deadline is open again,
// no grace period or hold of garbage is shorter, and no evidence of released garbage is lost.
func mergeRecords(a, b Record, historyID HistoryID) Record {
	merged := Record{Cell: a.Cell, Epoch: max(a.Epoch, b.Epoch), TimeOffset: max(a.TimeOffset, b.TimeOffset)}
	merged.SkippedTime = merged.TimeOffset - min(a.GetElapsedTimeOffset(), b.GetElapsedTimeOffset())
	for _, part := range [...]Record{a, b} {
		if part.ResumeTime != 0 {
			merged.ResumeTime = max(merged.ResumeTime, part.ResumeTime+merged.TimeOffset-part.TimeOffset)
		}
	}
	if merged.HistoryID = a.HistoryID; a.HistoryID != b.HistoryID {
		merged.HistoryID = historyID
	}
	merged.HandoverEpoch = max(a.HandoverEpoch, b.HandoverEpoch)
	merged.LostReleases = LostReleases{
		Lineage:             max(a.GetLineage(), b.GetLineage()),
		LineageResumeTime:   merged.ResumeTime,
		ReleasedTime:        max(a.ReleasedTime, b.ReleasedTime),
		ReleasedElapsedTime: max(a.ReleasedElapsedTime, b.ReleasedElapsedTime),
		HasFreedLocations:   a.HasFreedLocations || b.HasFreedLocations,
	}
	return merged
}
