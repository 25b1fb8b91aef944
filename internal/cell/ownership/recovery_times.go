package ownership

import (
	"slices"
	"time"
)

// RecoveryTimes are the Unix times, or 0, before which a span may not know all deliveries of its garbage.
type RecoveryTimes struct {
	// V3RecoveryTimeMs is that of the last recovery before protocol version 4, in which IDs do not jump.
	V3RecoveryTimeMs int64
	// DeliveryLossTimeMs is that of the last recovery or restore that has accepted freed locations. It can have
	// lost garbage records too.
	DeliveryLossTimeMs int64
}

// MarkV3Recovery raises RecoveryTimes.V3RecoveryTimeMs of the owned and the disputed spans.
func (s *State) MarkV3Recovery(wallTime time.Time) *State {
	return s.updateRecoveryTimes(func(t *RecoveryTimes) {
		t.V3RecoveryTimeMs = max(t.V3RecoveryTimeMs, wallTime.UnixMilli())
	})
}

// MarkDeliveryLoss raises RecoveryTimes.DeliveryLossTimeMs of the owned and the disputed spans.
func (s *State) MarkDeliveryLoss(wallTime time.Time) *State {
	return s.updateRecoveryTimes(func(t *RecoveryTimes) {
		t.DeliveryLossTimeMs = max(t.DeliveryLossTimeMs, wallTime.UnixMilli())
	})
}

func (s *State) updateRecoveryTimes(update func(*RecoveryTimes)) *State {
	next := s.clone()
	next.Records = slices.Clone(s.Records)
	for i := range next.Records {
		if next.Records[i].Cell == s.Cell {
			update(&next.Records[i].RecoveryTimes)
		}
	}
	for i := range next.Disputes {
		update(&next.Disputes[i].RecoveryTimes)
	}
	return next
}
