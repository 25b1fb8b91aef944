package replica

import (
	"context"
	"fmt"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// NoControlEpoch is the control epoch of an order that the cell gives itself,
// such as a rebuild. It is never stale.
const NoControlEpoch uint64 = 0

// Bounds of the interval at which administrative calls poll the leader's state.
// Polling keeps their bookkeeping off the request path.
const (
	minPollInterval = time.Millisecond
	maxPollInterval = 50 * time.Millisecond
)

// FenceControlEpoch makes the cell refuse orders with a lower control epoch.
// Every accepted order has that effect too.
func (r *Replica) FenceControlEpoch(ctx context.Context, controlEpoch uint64) error {
	_, err := r.changeDescriptor(ctx, controlEpoch, func(*leadership, *peerpb.CellDescriptor) error { return nil })
	return err
}

// descriptorEdit modifies a copy of the current descriptor, or refuses to.
type descriptorEdit func(lead *leadership, descriptor *peerpb.CellDescriptor) error

// changeDescriptor replicates the result of edit and returns it. No other change
// commits between the start of edit and this one.
func (r *Replica) changeDescriptor(ctx context.Context, controlEpoch uint64, edit descriptorEdit) (*peerpb.CellDescriptor, error) {
	lead, err := r.waitForServing(ctx)
	if err != nil {
		return nil, err
	}
	if err := lead.descriptorSlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	release := func() { lead.descriptorSlot.Release(1) }

	current := r.Descriptor()
	next := current.CloneVT()
	next.ControlEpoch = max(current.ControlEpoch, controlEpoch)
	if controlEpoch != NoControlEpoch && controlEpoch < current.ControlEpoch {
		err = fmt.Errorf("%w: order has epoch %d, expected at least %d", ErrStaleControlEpoch, controlEpoch, current.ControlEpoch)
	} else {
		err = edit(lead, next)
	}
	if err != nil {
		release()
		return nil, err
	}
	if next.EqualVT(current) {
		release()
		return current, r.ConfirmLeadership(ctx)
	}
	next.Version++
	// The slot stays taken until the entry completes, even if ctx ends earlier.
	entry := &peerpb.SystemEntry{Action: &peerpb.SystemEntry_Cell{Cell: next}}
	if _, err := r.commitSystemEntry(ctx, lead, entry, release); err != nil {
		return nil, err
	}
	return next, nil
}

// commitSystemEntry returns the index of entry once it is applied. It calls
// onComplete, if not nil, when the entry is applied or the leadership has ended.
func (r *Replica) commitSystemEntry(ctx context.Context, lead *leadership, entry *peerpb.SystemEntry, onComplete func()) (uint64, error) {
	command := &functionCommand{result: make(chan error, 1), onComplete: onComplete}
	proposal := &proposal{system: entry, commands: []Command{command}}
	if !r.updateLeadership(lead, func() { lead.evaluated = append(lead.evaluated, proposal) }) {
		command.Complete(r.newNotLeaderError())
	}
	if err := command.wait(ctx); err != nil {
		return 0, err
	}
	return proposal.index, nil
}

// updateLeadership is like update, but skips event and returns false if lead has ended.
func (r *Replica) updateLeadership(lead *leadership, event func()) (current bool) {
	r.update(func() {
		if current = r.leading == lead; current {
			event()
		}
	})
	return current
}

// waitForServing returns the current leadership once it has applied all earlier terms.
func (r *Replica) waitForServing(ctx context.Context) (*leadership, error) {
	r.mu.Lock()
	lead := r.leading
	r.mu.Unlock()
	if lead == nil {
		return nil, r.newNotLeaderError()
	}
	return lead, r.waitUntil(ctx, lead, func() bool { return lead.serving })
}

// waitUntil polls condition under the mutex. It fails if lead or ctx ends first.
func (r *Replica) waitUntil(ctx context.Context, lead *leadership, condition func() bool) error {
	for interval := minPollInterval; ; interval = min(2*interval, maxPollInterval) {
		satisfied := false
		if !r.updateLeadership(lead, func() { satisfied = condition() }) {
			return r.newNotLeaderError()
		}
		if satisfied {
			return nil
		}
		if !concurrent.Sleep(ctx, interval) {
			return ctx.Err()
		}
	}
}
