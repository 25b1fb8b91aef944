package scenario

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/verify/check"
	"github.com/vokara/cellindex/internal/testing/verify/history"
	"github.com/vokara/cellindex/internal/testing/verify/load"
)

// Each recorder adds recordedFraction to its generator's calls, and at least minRecordedRate calls per second.
const (
	recordedFraction = 0.01
	minRecordedRate  = 50
)

type recorders []*load.Recorder

func (r recorders) stop() {
	for _, recorder := range r {
		recorder.Stop()
	}
}

// startRecorders records this generator's share of the cells, and the watched bucket.
func (e *executor) startRecorders(
	ctx context.Context, step Action, region *client.Client,
) (started recorders, _ error) {
	shareCount := min(e.share.Count, len(routing.MustParseMap(region.Map()).DataCells()))
	configs := []load.Config{{Share: bench.Share{Index: e.share.Index % shareCount, Count: shareCount}}}
	if account, bucket, isWatched := strings.Cut(step.WatchedBucket, "/"); isWatched {
		configs = append(configs, load.Config{Account: account, Bucket: bucket})
	}
	for _, config := range configs {
		config.Clients, config.Seed = []*client.Client{region}, rand.Uint64()
		config.CallsPerSecond = max(minRecordedRate, recordedFraction*step.Rate/float64(e.share.Count))
		recorder, err := load.Start(ctx, config)
		if err != nil {
			return started, err
		}
		started = append(started, recorder)
	}
	return started, nil
}

// checkHistories adds the result of the check to outcome. It saves the histories if they have a violation.
func (e *executor) checkHistories(
	ctx context.Context, step Action, recorders recorders, watchedCells []routing.CellID, outcome *LoadOutcome,
) error {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	var histories []*history.History
	for _, recorder := range recorders {
		recorded, _ := recorder.Finish(ctx) // The check reports each bucket whose audit has failed.
		histories = append(histories, removeWipedCells(recorded, step))
	}
	report := check.Histories(check.DefaultTimeout, histories...)
	outcome.RecordedCallCount, outcome.ViolationCount = report.Total.CallCount, len(report.Violations)
	outcome.FailedCallCount = report.Total.FailedCallCount
	for _, recorded := range histories {
		outcome.addOtherFailures(recorded.Calls, watchedCells)
	}
	if len(report.Violations) == 0 {
		return nil
	}
	outcome.FirstViolation = fmt.Sprintf("%s: %s", e.self.Name, report.Violations[0])
	for _, recorded := range histories {
		name := fmt.Sprintf("%s-%s-%x.jsonl", e.self.Name, e.Steps[e.stepIndex].Scenario, recorded.Seed)
		if err := recorded.Save(filepath.Join(e.ResultsDirectory, name)); err != nil {
			return err
		}
	}
	return nil
}

// addOtherFailures counts the failed calls that reach none of watchedCells.
func (o *LoadOutcome) addOtherFailures(calls []history.Call, watchedCells []routing.CellID) {
	for _, call := range calls {
		isReached := func(cell routing.CellID) bool {
			return call.Cell == cell.String() || slices.Contains(call.OtherCells, cell.String())
		}
		if !call.Outcome.IsAnswer() && !slices.ContainsFunc(watchedCells, isReached) {
			o.OtherFailedCallCount++
			o.FirstOtherFailure = cmp.Or(o.FirstOtherFailure, call.Cell+", in a history: "+call.Message)
		}
	}
}

// listWipedCells returns the cells that lose every replica during a load, and with them their last writes.
func (a Action) listWipedCells() (names []string) {
	for _, action := range a.During {
		if cell, isCell := action.Nodes.parseCell(); isCell && action.Kind == kindWipe {
			names = append(names, cell.String())
		}
	}
	return names
}

func removeWipedCells(recorded *history.History, step Action) *history.History {
	isWiped := map[string]bool{}
	for _, bucket := range recorded.Buckets {
		isWiped[bucket.Name] = slices.Contains(step.listWipedCells(), bucket.Cell)
	}
	recorded.Buckets = slices.DeleteFunc(recorded.Buckets, func(b history.Bucket) bool { return isWiped[b.Name] })
	recorded.Calls = slices.DeleteFunc(recorded.Calls, func(call history.Call) bool { return isWiped[call.Bucket] })
	return recorded
}
