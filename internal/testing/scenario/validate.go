package scenario

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/vokara/cellindex/internal/testing/bench"
)

// maxProbeInterval lets a probe reach each cell between its recovery and the end of the load.
const maxProbeInterval = powerLossSettleDuration / 2

func (l *Layout) validate() error {
	if l.Cells < 1 {
		return fmt.Errorf("cells is %d, expected at least 1", l.Cells)
	}
	isUsed := map[string]bool{createScenario.Name: true, restartScenario.Name: true}
	for _, scenario := range l.Scenarios {
		if isUsed[scenario.Name] || !namePattern.MatchString(scenario.Name) {
			return fmt.Errorf("scenario name is %q, expected a new one of letters, digits and dashes", scenario.Name)
		}
		if len(scenario.Steps) == 0 {
			return fmt.Errorf("scenario %s has no steps", scenario.Name)
		}
		isUsed[scenario.Name] = true
	}
	return nil
}

// validateStep finds before a run what would otherwise end it halfway.
func (p *Plan) validateStep(step Action) error {
	for i, action := range step.listActions() {
		errs := []error{validatePosition(action, i > 0), p.validateOperands(action)}
		for _, check := range action.Checks {
			errs = append(errs, check.validate(step, p.Layout.Cells))
		}
		if err := errors.Join(errs...); err != nil {
			return fmt.Errorf("%s: %w", action, err)
		}
	}
	return nil
}

func validatePosition(action Action, isDuringLoad bool) error {
	switch kind := action.Kind; {
	case kind == kindRollingRestart || kind == kindRandomFaults:
		return fmt.Errorf("interval is %v and duration is %v, expected a positive interval, "+
			"and for random faults at least that duration", action.Interval, action.Duration)
	case !kind.isProcessAction() && !kind.isExternal() && !kind.isCoordinatorAction() && !kind.isGeneratorAction():
		return fmt.Errorf("do is %q, expected one of the actions in docs/contributing/layouts.md", kind)
	case isDuringLoad && (kind == kindLoad || kind == kindFloor):
		return errors.New("the action is listed under during, expected it as a step")
	case !isDuringLoad && (kind.isExternal() || action.At != 0):
		return errors.New("the action is a step, expected it under the key during of a load")
	case kind != kindLoad && len(action.During) > 0:
		return errors.New("the action has the key during, which only a load accepts")
	}
	return nil
}

func (p *Plan) validateOperands(action Action) error {
	startsAfterLoad := func(nested Action) bool { return nested.At >= action.Duration }
	switch kind := action.Kind; {
	case min(action.At, action.Duration, action.Timeout) < 0:
		return errors.New("at, duration or timeout is negative")
	case action.Duration == 0 && (kind == kindPause || kind == kindPartition || kind == kindSlowDisk):
		return errors.New("duration is 0s, expected a positive one")
	case kind == kindCommand && action.Arguments == "":
		return errors.New("arguments is empty")
	case action.WatchedBucket != "" && !strings.Contains(action.WatchedBucket, "/"):
		return fmt.Errorf("watch is %q, expected ACCOUNT/BUCKET", action.WatchedBucket)
	case action.UsesPrevious && slices.ContainsFunc(action.During, startsAfterLoad):
		return fmt.Errorf("an action starts after %v, and a load with previous cannot be extended", action.Duration)
	case action.FinalRate > 0 && len(action.During) > 0:
		return errors.New("the load has final_rate and during, expected at most one of them")
	case action.WatchedTraffic != nil:
		return errors.Join(p.validateTraffic(action, action.Traffic), p.validateTraffic(action, *action.WatchedTraffic))
	case kind.isGeneratorAction():
		return p.validateTraffic(action, action.Traffic)
	case kind.isProcessAction() && action.Nodes.dependsOnRegion(), kind.isCoordinatorAction() && action.Nodes == "":
		return nil
	}
	_, err := action.Nodes.selectHosts(p.Hosts)
	return err
}

func (p *Plan) validateTraffic(action Action, traffic Traffic) error {
	traffic.Objects = min(traffic.Objects, 1) // The largest data sets take seconds to build.
	if _, err := traffic.buildDataset(); err != nil || action.Kind.isBulkJob() {
		return err
	}
	generatorCount := len(p.Hosts.filterByRole(roleGenerator))
	if traffic.Clients < generatorCount || traffic.Rate <= 0 {
		return fmt.Errorf("rate is %g and clients is %d, expected a positive rate and at least %d clients",
			traffic.Rate, traffic.Clients, generatorCount)
	}
	config := bench.RunConfig{
		Rate: traffic.Rate, FinalRate: traffic.FinalRate, Duration: action.Duration, Timeout: bench.DefaultCallTimeout,
	}
	return config.Validate()
}

func (c Check) validate(step Action, cellCount int) error {
	names := slices.Collect(maps.Keys(actionMeasures))
	if step.Kind == kindLoad || step.Kind == kindFloor {
		names = slices.AppendSeq(names, maps.Keys(loadMeasures))
	}
	if !slices.Contains(names, c.Measure) {
		slices.Sort(names)
		return fmt.Errorf("measure is %q, expected one of %s", c.Measure, strings.Join(names, ", "))
	}
	interval := bench.ComputeProbeInterval(cellCount, step.Rate)
	if c.Measure == "recovery_seconds" && interval > maxProbeInterval {
		return fmt.Errorf("rate %g permits a probe of each of %d cells every %v, expected at most %v for %s",
			step.Rate, cellCount, interval, maxProbeInterval, c.Measure)
	}
	if c.From < 0 || c.From%time.Second != 0 {
		return fmt.Errorf("from is %v, expected a whole number of seconds", c.From)
	}
	return nil
}
