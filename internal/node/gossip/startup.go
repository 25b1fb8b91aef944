package gossip

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// witnessTimeout bounds the wait for the remaining peers once a witness has
	// answered. A restart beside a dead peer takes this long.
	witnessTimeout = time.Second
	// optionalWitnessTimeout applies once every peer has answered. The peers then
	// hold every write that this node helped to commit.
	optionalWitnessTimeout = 250 * time.Millisecond
	// firstAnswerTimeout ends an attempt, so that the next one uses newer addresses.
	firstAnswerTimeout = 2 * time.Second
	witnessRetryDelay  = 50 * time.Millisecond
)

var errTooFewWitnesses = errors.New("too few witnesses answer")

// verification performs steps 1 to 3 of the protocol in package witness.
type verification struct {
	*Agent
	witnessPoll
}

// admitReplicas returns true once it has admitted every replica, and false if ctx ends first.
func (a *Agent) admitReplicas(ctx context.Context) bool {
	v := &verification{a, witnessPoll{accepted: map[string]routing.Node{}}}
	for {
		err := v.attemptAdmission(ctx)
		if ctx.Err() != nil || err == nil {
			return ctx.Err() == nil
		}
		a.config.Logger.Warn("replicas do not vote until the data directory is verified", "error", err)
		if !errors.Is(err, errTooFewWitnesses) {
			concurrent.Sleep(ctx, roundInterval)
		}
	}
}

// attemptAdmission admits every replica if a quorum of witnesses accepts the directory.
// Otherwise it admits those whose peers have all accepted it, and returns an error.
func (v *verification) attemptAdmission(ctx context.Context) error {
	host := v.config.Host
	if host.HasStoredReplicas() {
		if err := v.handleRollback(v.consultWitnesses(ctx)); err != nil {
			return err
		}
	}
	if !host.HasStoredReplicas() || v.haveAllAccepted(host.ListPeers()) ||
		(len(v.accepted) > 0 && v.rule.HasQuorum(v.config.Self.Name, v.witnesses, v.hasAccepted)) {
		err := v.publishNextGeneration(ctx)
		if err == nil {
			host.AdmitReplicas()
		}
		return err
	}
	if cells := host.FindCellsByPeers(v.haveAllAccepted); len(cells) > 0 {
		if err := v.publishNextGeneration(ctx); err != nil {
			return err
		}
		host.AdmitCells(cells)
	}
	return fmt.Errorf("%w: %d of %d, expected half of those in most %vs, or every other node of a cell",
		errTooFewWitnesses, len(v.accepted), len(v.witnesses), v.rule.Level())
}

// publishNextGeneration also fetches a newer routing map that a witness has announced. A replica
// probes its cell's nodes in the map before it votes, and so finds a later incarnation.
func (v *verification) publishNextGeneration(ctx context.Context) error {
	v.config.Host.UpdateLogMarks()
	if err := v.ledger.Advance(); err != nil {
		return err
	}
	_, err := v.exchangeWithAll(ctx, slices.Collect(maps.Values(v.accepted)))
	if err := v.handleRollback(err); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, firstAnswerTimeout)
	defer cancel()
	v.fetchNewestMap(ctx)
	return nil
}

type witnessAnswer struct {
	node routing.Node
	// err is nil if the witness has accepted the claim.
	err error
}

// consultWitnesses presents the claim to every witness, and returns the first objection.
func (v *verification) consultWitnesses(ctx context.Context) error {
	var callers sync.WaitGroup
	defer callers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	peers := v.config.Host.ListPeers()
	v.witnesses, v.rule = v.listWitnesses()
	v.witnesses = mergeNodes(v.witnesses, v.listControlNodes())
	answers := make(chan witnessAnswer, len(v.witnesses))
	for _, node := range v.witnesses {
		callers.Go(func() { v.queryWitnessWithRetry(ctx, node, answers) })
	}

	deadline := time.Now().Add(firstAnswerTimeout)
	for answerCount := 0; !v.haveAllAccepted(v.witnesses); answerCount++ {
		select {
		case answer := <-answers:
			if answer.err != nil {
				delete(v.accepted, answer.node.Name)
				return answer.err
			}
			v.accepted[answer.node.Name] = answer.node
		case <-time.After(time.Until(deadline)):
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
		if v.haveAllAccepted(peers) {
			deadline = time.Now().Add(optionalWitnessTimeout)
		} else if answerCount == 0 {
			deadline = time.Now().Add(witnessTimeout)
		}
	}
	return nil
}

func (a *Agent) queryWitnessWithRetry(ctx context.Context, node routing.Node, answers chan<- witnessAnswer) {
	for {
		err := a.exchangeWith(ctx, node)
		_, isRollback := errors.AsType[*rollbackError](err)
		if err == nil || isRollback || status.Code(err) == duplicateCode {
			answers <- witnessAnswer{node, err}
			return
		}
		if !concurrent.Sleep(ctx, witnessRetryDelay) {
			return
		}
	}
}
