package cell

import (
	"context"
	"errors"
	"fmt"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
)

// Proposal is a command of the cell itself on its way through the log. Proposals
// of one goroutine are evaluated in order, and only in the term of their Leader.
type Proposal struct {
	leader *Leader
	// evaluate must not write before it returns a *cellindexv1.Error or an error that wraps
	// ownership.ErrRefused. Any other error fails the replica. It is nil for a tick.
	evaluate func(kv.Transaction, *entry) error
	// mayIngest means that no write may precede those of evaluate.
	mayIngest bool

	// Evaluate sets these. state is nil if the term had ended.
	state   *ownership.State
	time    time.Duration
	refusal error

	result chan error
}

func (l *Leader) proposeEntry(evaluate func(kv.Transaction, *entry) error) *Proposal {
	proposal := l.newProposal(evaluate)
	l.getReplica().Propose((*proposalCommand)(proposal))
	return proposal
}

// proposeBulk proposes a command that begins its log entry, and so may ingest staged tables.
func (l *Leader) proposeBulk(evaluate func(*storage.Transaction, *entry) error) *Proposal {
	proposal := l.newBulkProposal(evaluate)
	l.getReplica().Propose(replica.BulkCommand{Command: (*proposalCommand)(proposal)})
	return proposal
}

// proposeIncoming is proposeBulk for the keys of an incoming move. Mutations do not wait for its tables.
func (l *Leader) proposeIncoming(evaluate func(*storage.Transaction, *entry) error) *Proposal {
	proposal := l.newBulkProposal(evaluate)
	l.getReplica().Propose(replica.BulkCommand{Command: incomingCommand{(*proposalCommand)(proposal)}})
	return proposal
}

type incomingCommand struct{ *proposalCommand }

// MarkAsUnserved implements replica.UnservedCommand. Only a later proposal can activate the span, and that waits.
func (incomingCommand) MarkAsUnserved() {}

// MarkAsServing implements replica.ServingCommand. A mutation reads only the spans that its entry owns.
func (*mutation) MarkAsServing() {}

func (l *Leader) newBulkProposal(evaluate func(*storage.Transaction, *entry) error) *Proposal {
	proposal := l.newProposal(func(transaction kv.Transaction, e *entry) error {
		stored, canIngest := transaction.(*storage.Transaction)
		if !canIngest {
			return fmt.Errorf("a %T cannot ingest a table", transaction)
		}
		return evaluate(stored, e)
	})
	proposal.mayIngest = true
	return proposal
}

// stageTables stores the outputs of storage.TableEncoder values on the members of the cell.
func (l *Leader) stageTables(ctx context.Context, encodedTables ...[]byte) (tables []kv.Table, err error) {
	for _, encoded := range encodedTables {
		table, err := l.cell.config.Store.Tables().Write(ctx, encoded)
		if err != nil {
			return nil, fmt.Errorf("store a table of %d bytes: %w", len(encoded), err)
		}
		tables = append(tables, table)
	}
	return tables, l.replicateTables(ctx, tables)
}

// replicateTables copies tables from the store's files to the other members.
func (l *Leader) replicateTables(ctx context.Context, tables []kv.Table) error {
	return l.getReplica().StageTables(ctx, tables...)
}

func (l *Leader) newProposal(evaluate func(kv.Transaction, *entry) error) *Proposal {
	return &Proposal{leader: l, evaluate: evaluate, result: make(chan error, 1)}
}

// Result delivers one value, which is nil if the proposal was applied.
func (p *Proposal) Result() <-chan error { return p.result }

// Wait receives the Result, unless ctx ends first.
func (p *Proposal) Wait(ctx context.Context) error {
	select {
	case err := <-p.result:
		return err
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", replica.ErrOutcomeUnknown, context.Cause(ctx))
	}
}

// proposalCommand is a Proposal as a replica.Command.
type proposalCommand Proposal

func (p *proposalCommand) Prefetch(kv.Reader) {}

func (p *proposalCommand) Evaluate(transaction kv.Transaction) error {
	if p.leader.cell.leader.Load() != p.leader {
		p.refusal = &replica.NotLeaderError{}
		return nil
	}
	entry := p.leader.beginEntry()
	var err error
	if !p.mayIngest {
		err = entry.migrateState(transaction, p.leader.cell.getProtocolVersion())
	}
	if err == nil && p.evaluate != nil {
		err = p.evaluate(transaction, entry)
	}
	p.state, p.time = entry.state, entry.time
	if _, isRejection := errors.AsType[*cellindexv1.Error](err); isRejection || errors.Is(err, ownership.ErrRefused) {
		p.refusal, err = err, nil
	}
	return err
}

func (p *proposalCommand) Complete(err error) {
	if err == nil {
		if err = p.refusal; p.state != nil {
			p.leader.publishState(p.state, p.time)
		}
	}
	p.leader.unfence.CompareAndSwap((*Proposal)(p), nil)
	p.result <- err
}

// publishState makes the outcome of an applied proposal visible to reads.
func (l *Leader) publishState(state *ownership.State, loggedTime time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.applied.Load() != state {
		// The change time comes first: a reader of state must not take it for backed up.
		l.Retention.ownershipChangeTime.Store(int64(loggedTime))
		l.applied.Store(state)
		l.notifyLocked()
	}
	// The time comes second: a read must not combine a time after a handoff with
	// the state before it.
	l.publishLoggedTime(loggedTime)
}

func (l *Leader) notifyLocked() {
	close(l.changed)
	l.changed = make(chan struct{})
}
