package bench

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/vokara/cellindex/internal/base/routing"
)

// maxCellErrorCount limits the CellErrors of one cell.
const maxCellErrorCount = 5

// CellError describes the failed calls of a cell whose errors differ only in the method and in words with
// digits, such as keys, durations and node names.
type CellError struct {
	Cell routing.CellID `json:"cell"`
	// The calls were scheduled from FirstSecond to LastSecond, which are negative in the warm-up.
	FirstSecond int   `json:"first_second"`
	LastSecond  int   `json:"last_second"`
	CallCount   int64 `json:"call_count"`
	// Text is the error of a call of FirstSecond.
	Text string `json:"text"`
}

func (e CellError) String() string {
	return fmt.Sprintf("%s, %d calls in seconds %d to %d: %s", e.Cell, e.CallCount, e.FirstSecond, e.LastSecond, e.Text)
}

// cellErrors is keyed by the result of removeVariableWords.
type cellErrors map[string]CellError

func removeVariableWords(text string) string {
	// A client's error begins with the method and the quoted bucket.
	if _, cause, hasBucket := strings.Cut(text, `": `); hasBucket {
		text = cause
	}
	isVariable := func(word string) bool { return strings.ContainsAny(word, "0123456789") }
	return strings.Join(slices.DeleteFunc(strings.Fields(text), isVariable), " ")
}

func (r *Result) recordCellError(call Completion) {
	second, text := int(math.Floor(call.ScheduledAt.Sub(r.StartTime).Seconds())), call.Err.Error()
	r.addCellError(removeVariableWords(text), CellError{call.Cell, second, second, 1, text})
}

func (r *Result) addCellError(pattern string, added CellError) {
	if r.CellErrors[added.Cell] == nil {
		r.CellErrors = mergeMaps(r.CellErrors, map[routing.CellID]cellErrors{added.Cell: {}})
	}
	kept := r.CellErrors[added.Cell]
	if previous, isKept := kept[pattern]; isKept {
		if previous.FirstSecond <= added.FirstSecond {
			added.FirstSecond, added.Text = previous.FirstSecond, previous.Text
		}
		added.LastSecond = max(added.LastSecond, previous.LastSecond)
		added.CallCount += previous.CallCount
	} else if len(kept) == maxCellErrorCount {
		return
	}
	kept[pattern] = added
}

// listCellErrors returns the errors of all cells in the order of their first seconds.
func (r *Result) listCellErrors() (listed []CellError) {
	for _, kept := range r.CellErrors {
		listed = slices.AppendSeq(listed, maps.Values(kept))
	}
	slices.SortFunc(listed, func(a, b CellError) int {
		return cmp.Or(a.FirstSecond-b.FirstSecond, cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Text, b.Text))
	})
	return listed
}
