package bench

import (
	"encoding/json"
	"math"
	"strconv"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	maxRecordedLatency = time.Minute
	significantDigits  = 2
)

// Latencies is a latency distribution in which a failed call is infinitely slow.
// The zero value is empty.
type Latencies struct {
	Microseconds *histogram `json:"microseconds,omitempty"`
	FailureCount int64      `json:"failure_count,omitempty"`
}

// histogram encodes as HdrHistogram's compressed interchange format.
type histogram struct {
	*hdrhistogram.Histogram
}

func (h *histogram) MarshalText() ([]byte, error) {
	return h.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

func (h *histogram) UnmarshalText(text []byte) (err error) {
	h.Histogram, err = hdrhistogram.Decode(text)
	return err
}

func (l *Latencies) ensureHistogram() *histogram {
	if l.Microseconds == nil {
		l.Microseconds = &histogram{hdrhistogram.New(1, maxRecordedLatency.Microseconds(), significantDigits)}
	}
	return l.Microseconds
}

func (l *Latencies) record(latency time.Duration, err error) {
	if err != nil || l.ensureHistogram().RecordValue(max(latency, 0).Microseconds()) != nil {
		l.FailureCount++
	}
}

func (l *Latencies) merge(other Latencies) {
	l.FailureCount += other.FailureCount
	if other.Microseconds != nil {
		l.ensureHistogram().Merge(other.Microseconds.Histogram)
	}
}

// SuccessCount returns the number of calls that did not fail.
func (l Latencies) SuccessCount() int64 {
	if l.Microseconds == nil {
		return 0
	}
	return l.Microseconds.TotalCount()
}

// CallCount returns the number of recorded calls.
func (l Latencies) CallCount() int64 { return l.SuccessCount() + l.FailureCount }

// Percentile returns the latency at percent, which is infinite if it falls among the failures.
func (l Latencies) Percentile(percent float64) Milliseconds {
	if l.CallCount() == 0 {
		return 0
	}
	percent *= float64(l.CallCount()) / float64(l.SuccessCount())
	if percent > 100 {
		return Milliseconds(math.Inf(1))
	}
	return Milliseconds(l.Microseconds.ValueAtQuantile(percent)) / 1000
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
