package replica

import (
	"cmp"
	"context"
	"fmt"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica/membership"
)

// descriptorChanger replicates changes of the cell's descriptor, and applies the committed ones.
type descriptorChanger struct {
	executor  *executor
	local     *localState
	raft      *raftNode
	role      *role
	outbox    *outbox
	log       *logView
	snapshots *snapshotReceiver

	confirmLeadership func(context.Context) error
}

// descriptorEdit modifies a copy of the current descriptor, or refuses to.
type descriptorEdit func(lead *leadership, descriptor *peerpb.CellDescriptor) error

// commitEdit replicates the result of edit and returns it. No other change
// commits between the start of edit and this one. An order of the control cell raises the
// version even if it changes nothing else, which invalidates every order that is still in flight.
func (d *descriptorChanger) commitEdit(
	ctx context.Context,
	controlEpoch uint64,
	edit descriptorEdit,
) (*peerpb.CellDescriptor, error) {
	lead, err := d.role.waitForServing(ctx)
	if err != nil {
		return nil, err
	}
	if err := lead.descriptorSlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	releaseSlot := func() { lead.descriptorSlot.Release(1) }

	current := d.local.descriptor.Load()
	next := current.CloneVT()
	next.ControlEpoch = max(current.ControlEpoch, controlEpoch)
	if controlEpoch != NoControlEpoch && controlEpoch < current.ControlEpoch {
		err = fmt.Errorf("%w: order has epoch %d, expected at least %d",
			ErrStaleControlEpoch, controlEpoch, current.ControlEpoch)
	} else if err = checkExpectedDescriptor(ctx, current); err == nil {
		err = cmp.Or(edit(lead, next), membership.CheckSuccessor(current, next))
	}
	if err != nil {
		releaseSlot()
		return nil, err
	}
	if next.EqualVT(current) && controlEpoch == NoControlEpoch {
		releaseSlot()
		return current, d.confirmLeadership(ctx)
	}
	next.Version++
	// The slot stays taken until the entry completes, even if ctx ends earlier.
	entry := &peerpb.SystemEntry{Action: &peerpb.SystemEntry_Cell{Cell: next}}
	if _, err := lead.commitSystemEntry(ctx, entry, releaseSlot); err != nil {
		return nil, err
	}
	return next, nil
}

func (d *descriptorChanger) applyDescriptorLocked(index uint64, next *peerpb.CellDescriptor) {
	if index <= d.snapshots.acceptedIndex {
		return // Raft already has the snapshot's configuration, which is newer.
	}
	if next.FindMember(d.local.id) == nil {
		d.local.descriptor.Store(next)
		d.executor.failLocked(ErrRemoved)
		return
	}
	previous, lead := d.local.descriptor.Load(), d.role.leading
	if lead != nil {
		d.notifyRemovedMembersLocked(lead, index, next)
	}
	d.local.descriptor.Store(next)
	if lead != nil {
		lead.peers.trackMembers()
		lead.exitedJoint = nil
		if membership.IsJoint(previous) && !membership.IsJoint(next) {
			lead.exitedJoint = previous
		}
	}
	for _, change := range membership.DiffMembers(previous, next) {
		d.raft.ApplyConfChange(change)
	}
	d.role.publishTermStateLocked()
}

// notifyRemovedMembersLocked sends a last commit notice to the members that the
// entry at index removes. A member that misses it never campaigns, being a
// learner, and its node learns of the removal by asking the others.
func (d *descriptorChanger) notifyRemovedMembersLocked(lead *leadership, index uint64, next *peerpb.CellDescriptor) {
	logTerm, err := d.log.Term(index)
	for _, member := range d.local.descriptor.Load().Members {
		if err == nil && next.FindMember(member.ReplicaId) == nil {
			d.outbox.sendMessage(&peerpb.RaftMessage{
				Type: peerpb.RaftMessage_APPEND, To: member.ReplicaId, Term: lead.term,
				Index: index, LogTerm: logTerm, Commit: index,
			})
		}
	}
}
