package cell

import (
	"context"
	"maps"
	"slices"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/storage"
)

// OwnershipKeyspaces hold the keys that ParseReplicaState needs.
var OwnershipKeyspaces = []byte{headKeyspace, stateKeyspace, receiptKeyspace}

// ParseReplicaState decodes writes that reproduce the OwnershipKeyspaces of a replica.
func ParseReplicaState(writes kv.Batch, incarnation ownership.Incarnation) (ownership.ReplicaState, error) {
	values := valueMap{}
	if err := writes.ApplyTo(values); err != nil {
		return ownership.ReplicaState{}, err
	}
	state, err := readOwnership(values)
	if err != nil {
		return ownership.ReplicaState{}, err
	}
	receipts := map[ownership.Move]ownership.Receipt{}
	for _, move := range state.Incoming {
		if receipts[move], err = readReceipt(values, move); err != nil {
			return ownership.ReplicaState{}, err
		}
	}
	latest, err := readHead(values)
	if err != nil {
		return ownership.ReplicaState{}, err
	}
	return ownership.ReplicaState{
		State:       state,
		Receipts:    receipts,
		Incarnation: incarnation,
		Sequence:    latest.sequence,
	}, nil
}

// RecoveryEffects returns the writes with which a new incarnation of a cell starts.
func RecoveryEffects(recovery ownership.Recovery) (kv.Batch, error) {
	var effects kv.Batch
	for _, keyspace := range []byte{journalKeyspace, receiptKeyspace, storage.PartialTableKeyspace} {
		effects.DeleteRange(kv.PrefixRange([]byte{keyspace}))
	}
	deleteSpans(&effects, recovery.PartialCopies...)
	effects.Delete(releaseLimitKey)
	effects.Set(recoveryKey, nil)
	err := writeMessage(&effects, ownershipKey, recovery.State.Proto())
	return effects, err
}

// ArchiveStore precedes each step of a dispute that deletes a copy of a span. After
// overlapping recoveries, no cell can prove that another one has a newer copy.
func (t Transitions) ArchiveStore(ctx context.Context) error {
	if t.config.ArchiveStore != nil {
		return t.config.ArchiveStore(ctx, t.config.Store)
	}
	return nil
}

// Revoke proposes ownership.State.Revoke.
func (t Transitions) Revoke(move ownership.Move, rivals []ownership.Dispute) *Proposal {
	return t.proposeWithReceipt(move, func(e *entry, receipt ownership.Receipt) (*ownership.State, error) {
		return e.state.Revoke(move, receipt, rivals...)
	})
}

// Resolve proposes ownership.State.Resolve.
func (t Transitions) Resolve(dispute ownership.Dispute, peer *ownership.State, others ...*ownership.State) *Proposal {
	return t.proposeEntry(func(transaction kv.Transaction, e *entry) error {
		next, relinquished, err := e.state.Resolve(dispute, peer, others...)
		if err != nil {
			return err
		}
		if t.getReplica().Descriptor().SupportsProtocol(peerpb.ProtocolV6) {
			if err := inheritRestoreProgress(transaction, next, relinquished); err != nil {
				return err
			}
		}
		deleteSpans(transaction, relinquished...)
		return e.setState(transaction, next)
	})
}

// inheritRestoreProgress serves each copy of state that begins inside a bucket, at the end of one of deleted.
func inheritRestoreProgress(transaction kv.Transaction, state *ownership.State, deleted []routing.Span) error {
	for _, span := range deleted {
		end := routing.Position{Key: span.Last, ObjectKey: span.EndKey}
		hasCopy := func(dispute ownership.Dispute) bool { return dispute.HasData && dispute.Span.Contains(end) }
		if span.EndKey != "" && (state.FindOwned(end) != nil || slices.ContainsFunc(state.Disputes, hasCopy)) {
			if err := index.InheritRestoreProgress(transaction, end); err != nil {
				return err
			}
		}
	}
	return nil
}

// Assign proposes ownership.State.Assign.
func (t Transitions) Assign(assignment ownership.Assignment) *Proposal {
	return t.proposeTransition(func(e *entry) (*ownership.State, error) { return e.state.Assign(assignment) })
}

// valueMap is a kv.Writer and a valueReader for a few keys.
type valueMap map[string]string

func (m valueMap) Get(key []byte) ([]byte, bool, error) {
	value, found := m[string(key)]
	return []byte(value), found, nil
}

func (m valueMap) Set(key, value []byte) { m[string(key)] = string(value) }

func (m valueMap) Delete(key []byte) { delete(m, string(key)) }

func (m valueMap) DeleteRange(bounds kv.Range) {
	maps.DeleteFunc(m, func(key, _ string) bool { return bounds.Contains([]byte(key)) })
}
