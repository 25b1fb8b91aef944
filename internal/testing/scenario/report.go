package scenario

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/vokara/cellindex/internal/testing/bench"
)

// Verdict is the outcome of a Row. It is empty for a value without limits.
type Verdict string

// The verdicts. A limit whose value could not be measured is not met.
const (
	Passed       Verdict = "passed"
	TargetMissed Verdict = "target missed"
	Failed       Verdict = "FAILED"
)

// completionMeasure names the row of an action that has no value, but must succeed.
const completionMeasure = "completed"

// Row is one line of a Report. Its values are formatted, since they can be infinite or absent.
type Row struct {
	Scenario string  `json:"scenario"`
	Action   string  `json:"action"`
	Measure  string  `json:"measure"`
	Value    string  `json:"value"`
	Required string  `json:"required,omitempty"`
	Target   string  `json:"target,omitempty"`
	Verdict  Verdict `json:"verdict,omitempty"`
	// Detail is the cause of a failure, if it is known.
	Detail string `json:"detail,omitempty"`
}

// Report compares the results of runs with their limits.
type Report []Row

// NewReport evaluates records. A load is compared with every floor of the same rate and clients.
func NewReport(records []*Record) (report Report) {
	summaries := make([]bench.Summary, len(records))
	for i, record := range records {
		if record.Load != nil {
			summaries[i] = record.Load.Result.Summarize(0)
		}
	}
	for i, record := range records {
		for j, floor := range records {
			isComparable := floor.Step.Rate == record.Step.Rate && floor.Step.Clients == record.Step.Clients
			if floor.Step.Kind == kindFloor && isComparable {
				summaries[i].AddFloor(summaries[j])
			}
		}
		report = append(report, evaluateStep(record, &summaries[i])...)
	}
	// Consecutive steps that did not run share a row.
	return slices.CompactFunc(report, func(a, b Row) bool { return a == b && a.Action == "" })
}

func evaluateStep(record *Record, summary *bench.Summary) (rows []Row) {
	if len(record.Events) == 0 {
		return []Row{newCompletionRow(Row{Scenario: record.Step.Scenario}, "not run")}
	}
	for i, action := range record.Step.listActions() {
		row, events := Row{Scenario: record.Step.Scenario, Action: action.String()}, record.listEvents(i)
		if failure := describeFailure(action, events); failure != "" {
			row.Detail = failure
			rows = append(rows, newCompletionRow(row, "no"))
			if i == 0 {
				break
			}
			continue
		}
		if action.Kind == kindAudit || action.ExitCode != 0 {
			rows = append(rows, newCompletionRow(row, "yes"))
		}
		for _, check := range listChecks(action) {
			start, end := findPeriod(events)
			rows = append(rows, check.evaluate(row, &observation{record, events, start.Add(check.From), end, summary}))
		}
	}
	return rows
}

func newCompletionRow(row Row, value string) Row {
	row.Measure, row.Value, row.Required, row.Verdict = completionMeasure, value, "yes", Failed
	if value == row.Required {
		row.Verdict = Passed
	}
	return row
}

// describeFailure returns "" if an action has succeeded. The timeout of a wait during a
// load is no failure: it makes the duration infinite, and the checks decide.
func describeFailure(action Action, events []Event) string {
	if len(events) == 0 {
		return "no host performed the action"
	}
	for _, event := range events {
		isSlowWait := action.Kind == kindWait && event.IsTimeout && event.ActionIndex > 0 && len(action.Checks) > 0
		if event.Error != "" && !isSlowWait {
			return event.Host + ": " + event.Error
		}
	}
	return ""
}

// listChecks adds the checks that every action of its kind has, unless the action has its own for a measure.
func listChecks(action Action) []Check {
	var implied []Check
	if action.Kind == kindLoad {
		implied = []Check{
			{Measure: "history_violations", Required: new(0.0)},
			{Measure: "send_lag_ms", Target: new(float64(bench.MaxSendLag))},
		}
		// A wiped cell forgets writes. A wrong answer of any other cell also counts as a failed call.
		if len(action.listWipedCells()) == 0 {
			implied = slices.Insert(implied, 0, Check{Measure: "wrong_answers", Required: new(0.0)})
		}
	}
	if action.Kind == kindFloor || action.Kind == kindLoad && len(action.During) == 0 {
		for _, name := range []string{"get_p99_ms", "put_p99_ms", "cpu_us_per_call"} {
			implied = append(implied, Check{Measure: name})
		}
	}
	if action.Kind == kindPreload {
		implied = []Check{{Measure: "seconds"}}
	}
	return slices.Concat(action.Checks, slices.DeleteFunc(implied, func(check Check) bool {
		return slices.ContainsFunc(action.Checks, func(own Check) bool { return own.Measure == check.Measure })
	}))
}

func (c Check) evaluate(row Row, observed *observation) Row {
	value := math.NaN()
	if measure := actionMeasures[c.Measure]; measure != nil {
		value = measure(observed)
	} else if measure := loadMeasures[c.Measure]; measure != nil && observed.Load != nil {
		value = measure(observed)
	}
	row.Measure, row.Value = c.Measure, formatValue(&value)
	if c.From > 0 {
		row.Measure += fmt.Sprintf(" from %gs", c.From.Seconds())
	}
	row.Required, row.Target = formatValue(c.Required), formatValue(c.Target)
	isMet := func(limit *float64) bool { return limit == nil || value <= *limit }
	switch {
	case !isMet(c.Required):
		row.Verdict, row.Detail = Failed, observed.findCause(c.Measure)
	case !isMet(c.Target):
		row.Verdict = TargetMissed
	case c.Required != nil || c.Target != nil:
		row.Verdict = Passed
	}
	return row
}

func (o *observation) findCause(measureName string) string {
	switch {
	case o.Load == nil:
	case measureName == "history_violations":
		return o.Load.FirstViolation
	case measureName == "failed_calls" || measureName == "other_failed_calls":
		for _, cellError := range o.summary.CellErrors {
			if measureName == "failed_calls" || !slices.Contains(o.Load.WatchedCells, cellError.Cell) {
				return cellError.String()
			}
		}
		return o.Load.FirstOtherFailure
	case measureName == "wrong_answers" && len(o.summary.ErrorSamples) > 0:
		return o.summary.ErrorSamples[0]
	}
	return ""
}

func formatValue(value *float64) string {
	switch {
	case value == nil:
		return ""
	case math.IsNaN(*value):
		return "unmeasured"
	case math.IsInf(*value, 1):
		return "infinite"
	case *value >= 100:
		return strconv.FormatFloat(*value, 'f', 0, 64)
	default:
		return strconv.FormatFloat(*value, 'g', 3, 64)
	}
}

// HasPassed reports whether every required result is met.
func (r Report) HasPassed() bool {
	return !slices.ContainsFunc(r, func(row Row) bool { return row.Verdict == Failed })
}

// Summarize returns one line, which names the scenarios that failed.
func (r Report) Summarize() string {
	var requiredCount, failedCount, targetCount, missedCount int
	var failedScenarios []string
	for _, row := range r {
		if row.Required != "" {
			requiredCount++
		}
		if row.Verdict == Failed {
			failedCount, failedScenarios = failedCount+1, append(failedScenarios, row.Scenario)
		}
		if row.Target != "" {
			targetCount++
		}
		if row.Target != "" && row.Verdict != Passed {
			missedCount++
		}
	}
	if requiredCount+targetCount == 0 {
		return "Completed every step"
	}
	summary := fmt.Sprintf("Met %d of %d required results and %d of %d targets",
		requiredCount-failedCount, requiredCount, targetCount-missedCount, targetCount)
	if failedCount > 0 {
		summary += "; failed: " + strings.Join(slices.Compact(failedScenarios), ", ")
	}
	return summary
}
