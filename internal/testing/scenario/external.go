package scenario

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
)

const (
	// maxFaultOffset is how far from its scheduled time an external fault may arrive.
	maxFaultOffset         = 45 * time.Second
	partitionProbeInterval = 250 * time.Millisecond
	partitionProbeTimeout  = time.Second
	endPrefix              = "end-"
)

// ExternalFault is one call of the fault hook.
type ExternalFault struct {
	// At counts from the start of the load's measurement.
	At time.Duration
	// Operation is an external Kind, or for the end of a fault endPrefix and its Kind.
	Operation string
	Hosts     Hosts
}

// ListExternalFaults returns those of step in the order of their times.
func (p *Plan) ListExternalFaults(step Step) (faults []ExternalFault) {
	for _, action := range step.During {
		if !action.Kind.isExternal() {
			continue
		}
		hosts, _ := action.Nodes.selectHosts(p.Hosts) // NewPlan has validated it.
		faults = append(faults, ExternalFault{action.At, string(action.Kind), hosts})
		if action.Kind != kindPowerLoss {
			faults = append(faults, ExternalFault{action.At + action.Duration, endPrefix + string(action.Kind), hosts})
		}
	}
	slices.SortStableFunc(faults, func(a, b ExternalFault) int { return cmp.Compare(a.At, b.At) })
	return faults
}

// observeFault waits until an external fault has affected this host, and reports its actual times.
func (e *executor) observeFault(ctx context.Context, actionIndex int, action Action, scheduledTime time.Time) error {
	if isSelected, err := e.isSelected(ctx, action.Nodes); !isSelected {
		return err
	}
	start, end, isObserved := scheduledTime, scheduledTime.Add(action.Duration), true
	deadline := end.Add(maxFaultOffset)
	switch {
	case action.Kind == kindSlowDisk:
		concurrent.SleepUntil(ctx, end) // A measurement of the disk would disturb the node.
	case action.Kind == kindPartition:
		start, end, isObserved = e.observePartition(ctx, action.Duration, scheduledTime, deadline)
	case actionIndex == e.findEndedPowerLoss():
		loadStartTime := scheduledTime.Add(-action.At)
		end, isObserved = e.startTime, e.startTime.After(loadStartTime)
	default:
		concurrent.SleepUntil(ctx, deadline) // The power loss ends this process.
		isObserved = false
	}
	event := Event{ActionIndex: actionIndex, Host: e.self.Name, Start: start, End: end}
	if !isObserved {
		event.Error = fmt.Sprintf("the fault was not injected under load within %v of its time", maxFaultOffset)
	}
	return e.reportEvent(ctx, event, nil)
}

// findEndedPowerLoss returns the index of the action that has restarted this host in the current step, or 0.
func (e *executor) findEndedPowerLoss() int {
	for i, action := range e.Steps[e.stepIndex].listActions() {
		hosts, _ := action.Nodes.selectHosts(e.Hosts)
		isOwnPowerLoss := action.Kind == kindPowerLoss && slices.Contains(hosts, e.self)
		if e.rejoin.IsRejoin && isOwnPowerLoss && !slices.Contains(e.rejoin.ReportedActions, i) {
			return i
		}
	}
	return 0
}

// observePartition returns the first period of at least half of duration without contact with the
// coordinator. A host observes one partition at a time, so that two actions cannot claim the same one.
func (e *executor) observePartition(
	ctx context.Context, duration time.Duration, scheduledTime, deadline time.Time,
) (start, end time.Time, isObserved bool) {
	concurrent.SleepUntil(ctx, scheduledTime.Add(-duration))
	e.partitionMutex.Lock()
	defer e.partitionMutex.Unlock()
	for start = time.Now(); time.Now().Before(deadline) && concurrent.Sleep(ctx, partitionProbeInterval); {
		connection, err := net.DialTimeout("tcp", e.formatCoordinatorAddress(), partitionProbeTimeout)
		if err != nil {
			continue
		}
		connection.Close()
		if end = time.Now(); end.Sub(start) >= duration/2+partitionProbeInterval {
			return start, end, true
		}
		start = end
	}
	return start, end, false
}
