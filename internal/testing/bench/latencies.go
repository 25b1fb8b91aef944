package bench

import (
	"encoding/json"
	"math"
	"strconv"
	"time"

	"github.com/DataDog/sketches-go/ddsketch"
	"github.com/DataDog/sketches-go/ddsketch/mapping"
	"github.com/DataDog/sketches-go/ddsketch/store"
)

// binMapping assigns microseconds to bins with a relative error of at most 1%.
// Result files omit it, so a change makes older files unreadable.
var binMapping, _ = mapping.NewLogarithmicMapping(0.01)

// Latencies is a latency distribution in which a failed call is infinitely slow.
// The zero value is empty.
type Latencies struct {
	Successes    *sketch
	FailureCount int64
}

// sketch is a histogram that takes about one byte per value in a file while it has
// few values. A generator has one per cell and operation, and most stay nearly empty.
type sketch struct {
	bins store.Store
}

func (s *sketch) MarshalBinary() (encoded []byte, _ error) {
	const omitMapping = true
	ddsketch.NewDDSketch(binMapping, s.bins, store.NewDenseStore()).Encode(&encoded, omitMapping)
	return encoded, nil
}

func (s *sketch) UnmarshalBinary(encoded []byte) error {
	decoded, err := ddsketch.DecodeDDSketch(encoded, store.BufferedPaginatedStoreConstructor, binMapping)
	if err == nil {
		s.bins = decoded.GetPositiveValueStore()
	}
	return err
}

func (l *Latencies) ensureBins() store.Store {
	if l.Successes == nil {
		l.Successes = &sketch{store.NewBufferedPaginatedStore()}
	}
	return l.Successes.bins
}

// Record adds one call, which has failed unless err is nil.
func (l *Latencies) Record(latency time.Duration, err error) {
	if err != nil {
		l.FailureCount++
		return
	}
	l.ensureBins().Add(binMapping.Index(float64(max(latency.Microseconds(), 1))))
}

// Merge adds the calls of other to l.
func (l *Latencies) Merge(other Latencies) {
	l.FailureCount += other.FailureCount
	if other.Successes != nil {
		l.ensureBins().MergeWith(other.Successes.bins)
	}
}

// SuccessCount returns the number of calls that did not fail.
func (l Latencies) SuccessCount() int64 {
	if l.Successes == nil {
		return 0
	}
	return int64(l.Successes.bins.TotalCount())
}

// CallCount returns the number of recorded calls.
func (l Latencies) CallCount() int64 { return l.SuccessCount() + l.FailureCount }

// Percentile returns the nearest-rank latency at percent, which is infinite if it falls among the failures.
func (l Latencies) Percentile(percent float64) Milliseconds {
	if l.CallCount() == 0 {
		return 0
	}
	rank := max(math.Ceil(percent*float64(l.CallCount())/100), 1)
	if rank > float64(l.SuccessCount()) {
		return Milliseconds(math.Inf(1))
	}
	return Milliseconds(math.Round(binMapping.Value(l.Successes.bins.KeyAtRank(rank-1))) / 1000)
}

// Milliseconds is a latency. In JSON, an infinite one is null.
type Milliseconds float64

func (m Milliseconds) String() string { return strconv.FormatFloat(float64(m), 'f', 2, 64) }

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 0) {
		return json.Marshal(nil)
	}
	return json.Marshal(float64(m))
}
