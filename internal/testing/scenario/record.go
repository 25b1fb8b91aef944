package scenario

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench"
)

const (
	recordSuffix = ".step.json"
	// resultSuffix marks the merged result of a load, which "bench report" also reads.
	resultSuffix = ".result"
)

func formatRunName(start time.Time) string { return start.UTC().Format("20060102-150405.000") }

// Record is what the hosts have reported about one step.
type Record struct {
	// Name is that of its files. It sorts by the start of the run, and then by the step.
	Name   string
	Step   Step
	Events []Event
	// Load is nil until a generator has finished the step's load.
	Load *LoadOutcome `json:",omitzero"`
}

// Event is one host's part of an action.
type Event struct {
	// ActionIndex is 0 for the step, and otherwise counts the actions during it.
	ActionIndex int
	Host        string
	// The End of a fault is when its node started again, or became reachable.
	Start, End time.Time
	Output     string `json:",omitzero"`
	Error      string `json:",omitzero"`
	IsTimeout  bool   `json:",omitzero"`
}

// LoadOutcome is the result of a load and of the check of its histories.
type LoadOutcome struct {
	Result       *bench.Result    `json:"-"`
	WatchedCells []routing.CellID `json:",omitzero"`
	// Neighbors are the cells that shared a node with a watched cell at the start.
	Neighbors []routing.CellID `json:",omitzero"`

	RecordedCallCount int
	// These count the recorded calls without an answer, and those among them to cells that are not watched.
	FailedCallCount, OtherFailedCallCount int
	ViolationCount                        int
	FirstViolation, FirstOtherFailure     string `json:",omitzero"`
}

func (o *LoadOutcome) merge(other *LoadOutcome) error {
	o.RecordedCallCount += other.RecordedCallCount
	o.FailedCallCount += other.FailedCallCount
	o.OtherFailedCallCount += other.OtherFailedCallCount
	o.ViolationCount += other.ViolationCount
	o.FirstViolation = cmp.Or(o.FirstViolation, other.FirstViolation)
	o.FirstOtherFailure = cmp.Or(o.FirstOtherFailure, other.FirstOtherFailure)
	return o.Result.Merge(other.Result)
}

// addEvent ignores a repeated report.
func (r *Record) addEvent(event Event, load *LoadOutcome) error {
	if slices.Contains(r.listActionIndexes(event.Host), event.ActionIndex) {
		return nil
	}
	r.Events = append(r.Events, event)
	if r.Load != nil && load != nil {
		return r.Load.merge(load)
	}
	if load != nil {
		r.Load = load
	}
	return nil
}

// listActionIndexes returns the actions that a host has reported.
func (r *Record) listActionIndexes(hostName string) (indexes []int) {
	for _, event := range r.Events {
		if event.Host == hostName {
			indexes = append(indexes, event.ActionIndex)
		}
	}
	return indexes
}

func (r *Record) listEvents(actionIndex int) []Event {
	return slices.DeleteFunc(slices.Clone(r.Events), func(event Event) bool { return event.ActionIndex != actionIndex })
}

func (r *Record) saveFiles(directory string) error {
	path := filepath.Join(directory, r.Name)
	if r.Load != nil {
		if err := r.Load.Result.WriteFile(path + resultSuffix); err != nil {
			return err
		}
	}
	content, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path+recordSuffix, content, 0o644)
}

// LoadRecords reads the records in and below directories, in the order in which they ran.
// Of two copies of a record, it keeps the one that it reads last.
func LoadRecords(directories ...string) (records []*Record, _ error) {
	visitFile := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, recordSuffix) {
			return err
		}
		record, err := loadRecord(path)
		records = append(records, record)
		return err
	}
	for _, directory := range directories {
		if err := filepath.WalkDir(directory+string(filepath.Separator), visitFile); err != nil {
			return nil, err
		}
	}
	if len(records) == 0 {
		return nil, fmt.Errorf("found no file *%s in %s, expected the results of the first generator",
			recordSuffix, strings.Join(directories, ", "))
	}
	slices.Reverse(records)
	slices.SortStableFunc(records, func(a, b *Record) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(records, func(a, b *Record) bool { return a.Name == b.Name }), nil
}

func loadRecord(path string) (*Record, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	record := &Record{}
	if err := json.Unmarshal(content, record); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	if record.Load != nil {
		record.Load.Result, err = bench.MergeResultFiles(strings.TrimSuffix(path, recordSuffix) + resultSuffix)
	}
	return record, err
}
