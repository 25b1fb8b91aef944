package bench

import (
	"fmt"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

const maxErrorSampleCount = 5

// Result is the raw record of a run, from one generator or merged from several.
type Result struct {
	Workload     string    `json:"workload"`
	AccountCount int       `json:"account_count"`
	StartTime    time.Time `json:"start_time"`
	Seeds        []uint64  `json:"seeds"`

	// Cells attributes each call to the cell that owned its bucket at the start.
	Cells    map[routing.CellID]*OperationLatencies `json:"cells"`
	Timeline []Second                               `json:"timeline"`
	// SendLag is the time by which calls were sent after their scheduled time. Its
	// failures are the calls that were not sent, any of which makes the run void.
	SendLag          Latencies `json:"send_lag"`
	WrongAnswerCount int64     `json:"wrong_answer_count"`
	// ErrorSamples holds wrong answers in preference to other errors.
	ErrorSamples []string `json:"error_samples"`

	EchoBefore Latencies `json:"echo_before"`
	EchoAfter  Latencies `json:"echo_after"`
	// One generator measures these two.
	ServerUsage   *ServerUsage `json:"server_usage,omitempty"`
	LongestOutage Outage       `json:"longest_outage"`
}

// Outage is the time from the sending of a cell's oldest unanswered write probe
// until the cell next acknowledged one, or until the end of the run.
type Outage struct {
	Cell    routing.CellID `json:"cell"`
	Seconds float64        `json:"seconds"`
	EndTime time.Time      `json:"end_time"`
}

func (o *Outage) keepLonger(other Outage) {
	if other.Seconds > o.Seconds {
		*o = other
	}
}

// OperationLatencies is indexed by workload.Operation.
type OperationLatencies [workload.OperationCount]Latencies

func (l *OperationLatencies) merge(other *OperationLatencies) {
	for operation := range other {
		l[operation].merge(other[operation])
	}
}

func (l *OperationLatencies) total() (total Latencies) {
	for _, latencies := range l {
		total.merge(latencies)
	}
	return total
}

// Second covers the calls that were scheduled in one second of a run.
type Second struct {
	// Watched holds the calls to RunConfig.WatchedCells, and Other the rest.
	Watched Latencies `json:"watched"`
	Other   Latencies `json:"other"`
	// ImpairedAccounts is a bit set, indexed by account.
	ImpairedAccounts []byte `json:"impaired_accounts,omitempty"`
}

func (s *Second) merge(other Second) {
	s.Watched.merge(other.Watched)
	s.Other.merge(other.Other)
	for i, bits := range other.ImpairedAccounts {
		s.setImpairedBits(i, bits)
	}
}

func (s *Second) markImpaired(accountIndex int) {
	s.setImpairedBits(accountIndex/8, 1<<(accountIndex%8))
}

func (s *Second) setImpairedBits(byteIndex int, bits byte) {
	for len(s.ImpairedAccounts) <= byteIndex {
		s.ImpairedAccounts = append(s.ImpairedAccounts, 0)
	}
	s.ImpairedAccounts[byteIndex] |= bits
}

func (r *Result) ensureCell(cell routing.CellID) *OperationLatencies {
	if r.Cells == nil {
		r.Cells = map[routing.CellID]*OperationLatencies{}
	}
	if r.Cells[cell] == nil {
		r.Cells[cell] = &OperationLatencies{}
	}
	return r.Cells[cell]
}

// Merge adds the result of another generator of the same run to r.
func (r *Result) Merge(other *Result) error {
	if other.Workload != r.Workload || other.AccountCount != r.AccountCount || len(other.Timeline) != len(r.Timeline) ||
		other.StartTime.Sub(r.StartTime).Abs() > time.Second {
		return fmt.Errorf("result covers %s, expected %s", other.describe(), r.describe())
	}
	if slices.ContainsFunc(other.Seeds, func(seed uint64) bool { return slices.Contains(r.Seeds, seed) }) {
		return fmt.Errorf("result with seeds %v is already merged", other.Seeds)
	}
	r.Seeds = append(r.Seeds, other.Seeds...)
	for cell, latencies := range other.Cells {
		r.ensureCell(cell).merge(latencies)
	}
	for i, second := range other.Timeline {
		r.Timeline[i].merge(second)
	}
	r.SendLag.merge(other.SendLag)
	r.EchoBefore.merge(other.EchoBefore)
	r.EchoAfter.merge(other.EchoAfter)
	r.addErrors(other.WrongAnswerCount, other.ErrorSamples...)
	r.LongestOutage.keepLonger(other.LongestOutage)
	if other.ServerUsage != nil {
		r.ServerUsage = other.ServerUsage
	}
	return nil
}

func (r *Result) addErrors(wrongAnswerCount int64, samples ...string) {
	r.WrongAnswerCount += wrongAnswerCount
	if wrongAnswerCount > 0 {
		samples = slices.Concat(samples, r.ErrorSamples)
	} else {
		samples = slices.Concat(r.ErrorSamples, samples)
	}
	r.ErrorSamples = samples[:min(len(samples), maxErrorSampleCount)]
}

func (r *Result) describe() string {
	return fmt.Sprintf("workload %q with %d accounts for %d s from %s",
		r.Workload, r.AccountCount, len(r.Timeline), r.StartTime.Format(time.RFC3339))
}
