package ownership

import (
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// RecoveryTimes are the Unix times, or 0, before which a span may not know all deliveries of its garbage.
type RecoveryTimes struct {
	// V3RecoveryTimeMs is that of the last recovery before protocol version 4, in which IDs do not jump.
	V3RecoveryTimeMs int64
	// DeliveryLossTimeMs is that of the last recovery or restore that has accepted freed locations, or that
	// has left the span empty or outdated. It can have lost garbage records and whole buckets too.
	DeliveryLossTimeMs int64
}

// MarkV3Recovery raises RecoveryTimes.V3RecoveryTimeMs of the owned and the disputed spans.
func (s *State) MarkV3Recovery(wallTime time.Time) *State {
	return s.updateRecoveryTimes(routing.FullSpan, func(t *RecoveryTimes) {
		t.V3RecoveryTimeMs = max(t.V3RecoveryTimeMs, wallTime.UnixMilli())
	})
}

// MarkDeliveryLoss raises RecoveryTimes.DeliveryLossTimeMs of the owned and the disputed spans.
func (s *State) MarkDeliveryLoss(wallTime time.Time) *State {
	return s.MarkSpanDeliveryLoss(routing.FullSpan, wallTime)
}

// MarkSpanDeliveryLoss is MarkDeliveryLoss for the records and disputes that overlap span.
func (s *State) MarkSpanDeliveryLoss(span routing.Span, wallTime time.Time) *State {
	return s.updateRecoveryTimes(span, func(t *RecoveryTimes) {
		t.DeliveryLossTimeMs = max(t.DeliveryLossTimeMs, wallTime.UnixMilli())
	})
}

// MarkLostSpans calls State.MarkSpanDeliveryLoss for each span that the cell would serve empty or outdated.
func (r *Recovery) MarkLostSpans(wallTime time.Time) error {
	for _, described := range r.Spans {
		outcome := described.Outcome
		if outcome != cellindexv1.SpanRecovery_EMPTY && outcome != cellindexv1.SpanRecovery_OUTDATED {
			continue
		}
		span, err := routing.ParseSpan(described.Span)
		if err != nil {
			return err
		}
		r.State = r.State.MarkSpanDeliveryLoss(span, wallTime)
	}
	return nil
}

// adoptDeliveryLosses keeps the marks of a recovered cell in a copy that replaces its lost state.
func (s *State) adoptDeliveryLosses(disputes []Dispute) *State {
	for _, dispute := range disputes {
		if dispute.DeliveryLossTimeMs != 0 {
			s = s.MarkSpanDeliveryLoss(dispute.Span, time.UnixMilli(dispute.DeliveryLossTimeMs))
		}
	}
	return s
}

// ListHeldRecords returns the records of the owned and the disputed spans.
func (s *State) ListHeldRecords() []Record {
	records := slices.Clone(s.ListOwned())
	for _, dispute := range s.Disputes {
		records = append(records, dispute.Record)
	}
	return records
}

// MergeRecoveryTimes raises the times of each held record to those of the recoveries that overlap it.
// It returns s if none rises.
func (s *State) MergeRecoveryTimes(recoveries []*peerpb.SpanRecord) *State {
	for _, recovery := range recoveries {
		record, err := parseRecord(recovery)
		if err != nil {
			record.Span = routing.FullSpan // An invalid span excludes no key.
		}
		hasChanged := false
		next := s.updateRecoveryTimes(record.Span, func(t *RecoveryTimes) {
			previous := *t
			t.V3RecoveryTimeMs = max(t.V3RecoveryTimeMs, record.V3RecoveryTimeMs)
			t.DeliveryLossTimeMs = max(t.DeliveryLossTimeMs, record.DeliveryLossTimeMs)
			hasChanged = hasChanged || *t != previous
		})
		if hasChanged {
			s = next
		}
	}
	return s
}

func (s *State) updateRecoveryTimes(span routing.Span, update func(*RecoveryTimes)) *State {
	next := s.clone()
	next.Records = slices.Clone(s.Records)
	for i := range next.Records {
		if next.Records[i].Cell == s.Cell && next.Records[i].Span.Overlaps(span) {
			update(&next.Records[i].RecoveryTimes)
		}
	}
	for i := range next.Disputes {
		if next.Disputes[i].Span.Overlaps(span) {
			update(&next.Disputes[i].RecoveryTimes)
		}
	}
	return next
}
