package scenario

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
)

// phase orders the barriers of a step. Only the first step has runStart, and every step has stepDone.
type phase int

const (
	runStart phase = iota
	loadStart
	actionsDone
	loadEnd
	stepDone
)

type barrierID struct {
	StepIndex int
	Phase     phase
}

// barrier releases its hosts once all have arrived, with the latest time that one of them proposed.
type barrier struct {
	hasArrived map[string]bool
	time       time.Time
	released   chan struct{}
}

type joinRequest struct {
	Host string
	// ProcessID distinguishes a repeated request from that of a new process. It is random.
	ProcessID uint64
	// PlanDigest reveals hosts with different files or arguments.
	PlanDigest uint64
}

type joinReply struct {
	// IsRejoin is set if an earlier process of the host had joined, and has therefore been killed.
	IsRejoin  bool
	StepIndex int
	// ReportedActions are the indexes of the host's events in that step.
	ReportedActions []int
}

type arrival struct {
	// Host is empty for a caller that only observes the barrier.
	Host         string
	Barrier      barrierID
	ProposedTime time.Time
}

type actionID struct{ StepIndex, ActionIndex int }

// claim asks for an action that only one host may perform.
type claim struct {
	Host   string
	Action actionID
}

type eventReport struct {
	StepIndex int
	Event     Event
	Load      *LoadOutcome
}

// coordinator holds the barriers and the records of one run. It is safe for concurrent use.
type coordinator struct {
	plan       *Plan
	planDigest uint64
	// ended is closed once failure is final.
	ended chan struct{}

	mutex           sync.Mutex
	firstProcessIDs map[string]uint64
	barriers        map[barrierID]*barrier
	claimants       map[actionID]string
	records         []*Record
	stepIndex       int
	// failure is why the run ended early.
	failure string
}

// newCoordinator saves an empty record of each step, so that an interrupted run shows what it left out.
func newCoordinator(plan *Plan) (*coordinator, error) {
	c := &coordinator{
		plan:            plan,
		planDigest:      plan.computeDigest(),
		ended:           make(chan struct{}),
		firstProcessIDs: map[string]uint64{},
		claimants:       map[actionID]string{},
		barriers:        map[barrierID]*barrier{},
	}
	runName := formatRunName(time.Now())
	for i, step := range plan.Steps {
		record := &Record{Name: fmt.Sprintf("%s-%03d-%s", runName, i, step.Scenario), Step: step}
		if err := record.saveFiles(plan.ResultsDirectory); err != nil {
			return nil, err
		}
		c.records = append(c.records, record)
	}
	return c, nil
}

func (c *coordinator) joinRun(_ context.Context, request joinRequest) (joinReply, error) {
	if request.PlanDigest != c.planDigest {
		return joinReply{}, fmt.Errorf("%s has other hosts, scenarios or layout than the first generator", request.Host)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.firstProcessIDs[request.Host] = cmp.Or(c.firstProcessIDs[request.Host], request.ProcessID)
	return joinReply{
		IsRejoin:        c.firstProcessIDs[request.Host] != request.ProcessID,
		StepIndex:       c.stepIndex,
		ReportedActions: c.records[c.stepIndex].listActionIndexes(request.Host),
	}, nil
}

func (c *coordinator) awaitBarrier(ctx context.Context, request arrival) (time.Time, error) {
	awaited, err := c.addArrival(request)
	if err != nil {
		return time.Time{}, err
	}
	select {
	case <-awaited.released:
	case <-ctx.Done():
		return time.Time{}, ctx.Err()
	case <-c.ended:
		if c.failure != "" {
			return time.Time{}, errAborted
		}
	}
	return awaited.time, nil
}

func (c *coordinator) addArrival(request arrival) (*barrier, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	id := request.Barrier
	if c.barriers[id] == nil {
		c.barriers[id] = &barrier{hasArrived: map[string]bool{}, released: make(chan struct{})}
	}
	awaited := c.barriers[id]
	if request.Host == "" || awaited.hasArrived[request.Host] {
		return awaited, nil
	}
	awaited.hasArrived[request.Host], awaited.time = true, selectLater(awaited.time, request.ProposedTime)
	if len(awaited.hasArrived) < len(c.plan.Hosts) {
		return awaited, nil
	}
	defer close(awaited.released)
	if id.Phase != stepDone {
		return awaited, nil
	}
	c.stepIndex = min(id.StepIndex+1, len(c.records)-1)
	return awaited, c.records[id.StepIndex].saveFiles(c.plan.ResultsDirectory)
}

func selectLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// describeAbsentHosts names some of the hosts that have not arrived at a barrier.
func (c *coordinator) describeAbsentHosts(id barrierID) string {
	const maxNameCount = 5
	c.mutex.Lock()
	defer c.mutex.Unlock()
	names := c.plan.Hosts.ListNames()
	if awaited := c.barriers[id]; awaited != nil {
		names = slices.DeleteFunc(names, func(name string) bool { return awaited.hasArrived[name] })
	}
	return fmt.Sprintf("%d hosts, such as %s", len(names), strings.Join(names[:min(len(names), maxNameCount)], ", "))
}

func (c *coordinator) claimAction(_ context.Context, request claim) (isFirst bool, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.claimants[request.Action] = cmp.Or(c.claimants[request.Action], request.Host)
	return c.claimants[request.Action] == request.Host, nil
}

func (c *coordinator) addEvent(_ context.Context, report eventReport) (isAccepted bool, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return true, c.records[report.StepIndex].addEvent(report.Event, report.Load)
}

// endRun ends the run, early unless cause.Error is empty. Only the first call counts.
func (c *coordinator) endRun(_ context.Context, cause Event) (isFirst bool, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	select {
	case <-c.ended:
		return false, nil
	default:
		defer close(c.ended)
	}
	if cause.Error == "" {
		return true, nil
	}
	record := c.records[c.stepIndex]
	record.Events = append(record.Events, cause)
	c.failure = fmt.Sprintf("%s: %s on %s: %s", record.Step.Scenario, record.Step.Action, cause.Host, cause.Error)
	return true, record.saveFiles(c.plan.ResultsDirectory)
}

// awaitEnd returns the failure, which is empty after a complete run.
func (c *coordinator) awaitEnd(ctx context.Context, _ string) (failure string, _ error) {
	if err := concurrent.WaitForClose(ctx, c.ended); err != nil {
		return "", err
	}
	return c.failure, nil
}
