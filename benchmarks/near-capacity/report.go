package main

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/vokara/cellindex/internal/testing/bench"
)

// row describes the calls of one event. Its percentiles count a failed call as infinitely slow.
type row struct {
	Event           string `json:"event"`
	DurationSeconds int    `json:"duration_seconds"`
	SuccessRate     int64  `json:"successful_calls_per_second"`
	// LastFailureSecond counts from 1, and is 0 if no call failed.
	LastFailureSecond int                `json:"last_failure_second"`
	WrongAnswerCount  int64              `json:"wrong_answer_count"`
	SendLagP99        bench.Milliseconds `json:"send_lag_p99_ms"`
	bench.Percentiles
}

// report prints each row as it is added.
type report struct {
	rows          []row
	printsSeconds bool
}

const rowFormat = "%-28v %8v %8v %8v %12v %8v %8v %8v %12v\n"

// addRow adds a second row for the watched cells, if result has any.
func (r *report) addRow(event string, result *bench.Result) {
	if len(r.rows) == 0 {
		fmt.Printf(rowFormat,
			"EVENT", "SECONDS", "CALLS/S", "FAILED", "LAST FAILURE", "P50", "P99", "MAX", "SEND LAG P99")
	}
	secondCount := len(result.Timeline)
	total := result.SummarizeInterval(0, time.Duration(secondCount)*time.Second)
	added := row{
		DurationSeconds:  secondCount,
		WrongAnswerCount: result.WrongAnswerCount,
		SendLagP99:       result.SendLag.Percentile(99),
	}
	for i, second := range result.Timeline {
		if second.Watched.FailureCount+second.Other.FailureCount > 0 {
			added.LastFailureSecond = i + 1
		}
		if offset := time.Duration(i) * time.Second; r.printsSeconds {
			calls := result.SummarizeInterval(offset, offset+time.Second).Other
			fmt.Printf(rowFormat, "  "+result.StartTime.Add(offset).Format(time.TimeOnly), "", calls.CallCount,
				calls.ErrorCount, "", calls.P50, calls.P99, calls.Max, "")
		}
	}
	if added.LastFailureSecond > 0 {
		fmt.Fprintf(os.Stderr, "errors of %s: %q\n", event, result.ErrorSamples)
	}
	if total.Watched.CallCount == 0 {
		r.printRow(added, event, total.Other)
		return
	}
	r.printRow(added, event+", other cells", total.Other)
	r.printRow(added, event+", same cell", total.Watched)
}

func (r *report) printRow(added row, event string, calls bench.Percentiles) {
	added.Event, added.Percentiles = event, calls
	added.SuccessRate = (calls.CallCount - calls.ErrorCount) / int64(added.DurationSeconds)
	r.rows = append(r.rows, added)
	fmt.Printf(rowFormat, event, added.DurationSeconds, added.SuccessRate, calls.ErrorCount, added.LastFailureSecond,
		calls.P50, calls.P99, calls.Max, added.SendLagP99)
}

// finish prints the rows as JSON, and returns an error if a call had a wrong answer.
func (r *report) finish() error {
	if err := json.NewEncoder(os.Stdout).Encode(r.rows); err != nil {
		return err
	}
	for _, printed := range r.rows {
		if printed.WrongAnswerCount > 0 {
			return fmt.Errorf("event %s had %d wrong answers", printed.Event, printed.WrongAnswerCount)
		}
	}
	return nil
}
