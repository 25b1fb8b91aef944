package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/testing/verify/history"
)

const (
	// DefaultMaxCallDuration is the longest pause that a move may cause. An election is shorter.
	DefaultMaxCallDuration = 5 * time.Second
	// maxRecoveryDuration is the promised time from the end of an outage until its cells serve.
	maxRecoveryDuration = 90 * time.Second
)

// Interruptions reports the calls that failed or exceeded maxCallDuration outside the
// outages of their cells. It returns at most one violation per bucket and guarantee.
func Interruptions(maxCallDuration time.Duration, recorded *history.History) (violations []Violation) {
	calls := map[Violation][]*history.Call{}
	for _, interval := range splitAtAcknowledgedWrites(recorded) {
		cells := interval.listCells()
		for _, call := range interval.calls {
			if call.Outcome.IsAnswer() && call.End-call.Start <= maxCallDuration {
				continue
			}
			// An outage explains failures until the worker's next write succeeds.
			since := max(interval.previousWrite.Start, call.Start-maxRecoveryDuration)
			if guarantee, isViolated := classifyInterruption(recorded, cells, since, call.End); isViolated {
				key := Violation{Guarantee: guarantee, Subject: call.Bucket}
				calls[key] = append(calls[key], call)
			}
		}
	}
	for violation, interrupted := range calls {
		first := slices.MinFunc(interrupted, func(a, b *history.Call) int { return cmp.Compare(a.Start, b.Start) })
		violation.Message = fmt.Sprintf("%d calls failed or took over %v; the first went to %s at %s: %s %s",
			len(interrupted), maxCallDuration, first.Cell, recorded.StartTime.Add(first.Start).Format(time.RFC3339Nano),
			describeCall(first), first.Message)
		violations = append(violations, violation)
	}
	slices.SortFunc(violations, func(a, b Violation) int {
		return cmp.Or(cmp.Compare(a.Subject, b.Subject), cmp.Compare(a.Guarantee, b.Guarantee))
	})
	return violations
}

// classifyInterruption classifies the outage of a bucket that was in cells and did not serve from
// start to end.
func classifyInterruption(
	recorded *history.History, cells []string, start, end time.Duration,
) (guarantee Guarantee, isViolated bool) {
	guarantee = Availability
	for _, outage := range recorded.Outages {
		if outage.OverlapsPeriod(recorded.StartTime.Add(start), recorded.StartTime.Add(end)) {
			if slices.ContainsFunc(cells, outage.IncludesCell) {
				return "", false
			}
			guarantee = Isolation
		}
	}
	if len(cells) > 1 {
		return MovePause, true
	}
	return guarantee, true
}

// writeInterval holds one worker's calls after an acknowledged write, up to and including its next.
type writeInterval struct {
	// previousWrite is the first call of a worker that has none.
	previousWrite *history.Call
	calls         []*history.Call
}

func splitAtAcknowledgedWrites(recorded *history.History) (intervals []*writeInterval) {
	type workerID struct {
		bucket string
		number int
	}
	current := map[workerID]*writeInterval{}
	for i := range recorded.Calls {
		call := &recorded.Calls[i]
		worker := workerID{call.Bucket, call.Worker}
		startInterval := func() {
			current[worker] = &writeInterval{previousWrite: call}
			intervals = append(intervals, current[worker])
		}
		if current[worker] == nil {
			startInterval()
		}
		current[worker].calls = append(current[worker].calls, call)
		if call.Outcome == history.Succeeded && call.Method.WritesKey() {
			startInterval()
		}
	}
	return intervals
}

// listCells returns the cells that owned the keys of the calls during the interval.
func (w *writeInterval) listCells() []string {
	cells := []string{w.previousWrite.Cell}
	for _, call := range w.calls {
		for _, cell := range append([]string{call.Cell}, call.OtherCells...) {
			if !slices.Contains(cells, cell) {
				cells = append(cells, cell)
			}
		}
	}
	return cells
}
