package gossip

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// witnessTimeout bounds the wait for the remaining witnesses once the first
	// has answered. Until then the node is cut off and has nobody to vote for,
	// so it keeps trying. A restart beside a dead peer takes this long.
	witnessTimeout = 2 * time.Second
	// controlWitnessTimeout applies once every peer has answered. The peers then
	// hold every write that this node helped to commit.
	controlWitnessTimeout = 250 * time.Millisecond
	witnessRetryDelay     = 50 * time.Millisecond
)

var errNoWitness = errors.New("no witness answers")

// verifyDirectory performs steps 1 to 3 of the protocol in package witness. It
// returns false if ctx ends first.
func (a *Agent) verifyDirectory(ctx context.Context) bool {
	for {
		err := a.attemptVerification(ctx)
		if ctx.Err() != nil || err == nil {
			return ctx.Err() == nil
		}
		a.config.Logger.Warn("replicas do not vote until the data directory is verified", "error", err)
		if !errors.Is(err, errNoWitness) {
			concurrent.Sleep(ctx, roundInterval)
		}
	}
}

func (a *Agent) attemptVerification(ctx context.Context) error {
	var reachable []routing.Node
	if a.config.Host.HasStoredReplicas() {
		var err error
		reachable, err = a.consultWitnesses(ctx)
		if err := a.handleRollback(err); err != nil {
			return err
		}
	}
	if err := a.ledger.Advance(); err != nil {
		return err
	}
	return a.handleRollback(a.exchangeWithAll(ctx, reachable))
}

// adoptWitnessMap fetches a newer routing map that a witness has announced. A replica
// probes its cell's nodes in the map before it votes, and so finds a later incarnation.
func (a *Agent) adoptWitnessMap(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	a.fetchNewestMap(ctx)
}

type witnessAnswer struct {
	node routing.Node
	// err is nil or a *rollbackError.
	err error
}

// consultWitnesses presents the frozen claim to every witness, and returns those that answered.
func (a *Agent) consultWitnesses(ctx context.Context) (reachable []routing.Node, err error) {
	var callers sync.WaitGroup
	defer callers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	peers := a.config.Host.ListPeers()
	witnesses := mergeNodes(peers, a.listControlNodes())
	answers := make(chan witnessAnswer, len(witnesses))
	silentNames := map[string]bool{}
	for _, node := range witnesses {
		silentNames[node.Name] = true
		callers.Go(func() { a.askUntilAnswered(ctx, node, answers) })
	}

	timeout := time.NewTimer(witnessTimeout)
	for len(silentNames) > 0 {
		select {
		case answer := <-answers:
			if answer.err != nil {
				return reachable, answer.err
			}
			reachable = append(reachable, answer.node)
			delete(silentNames, answer.node.Name)
			if !slices.ContainsFunc(peers, func(peer routing.Node) bool { return silentNames[peer.Name] }) {
				timeout.Reset(controlWitnessTimeout)
			} else if len(reachable) == 1 {
				timeout.Reset(witnessTimeout)
			}
		case <-timeout.C:
			// A cell with a single replica needs no other node to serve.
			if len(reachable) == 0 && len(peers) > 0 {
				return nil, errNoWitness
			}
			a.config.Logger.Warn("starting without some witnesses", "answered", len(reachable), "silent", len(silentNames))
			return reachable, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return reachable, nil
}

func (a *Agent) askUntilAnswered(ctx context.Context, node routing.Node, answers chan<- witnessAnswer) {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, witnessTimeout)
		err := a.exchangeWith(attemptContext, node)
		cancel()
		if _, isRollback := errors.AsType[*rollbackError](err); isRollback || err == nil {
			answers <- witnessAnswer{node, err}
			return
		}
		if !concurrent.Sleep(ctx, witnessRetryDelay) {
			return
		}
	}
}
