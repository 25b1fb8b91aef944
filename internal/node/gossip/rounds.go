package gossip

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	roundInterval = time.Second
	peersPerRound = 4
	// controlCallsPerRound limits the calls of the whole region to the control nodes.
	controlCallsPerRound = 200
)

// runRounds advances the generation and reports it to witnesses in rotation.
func (a *Agent) runRounds(ctx context.Context) {
	ticker := time.NewTicker(roundInterval)
	defer ticker.Stop()
	// The offset spreads nodes that started together over the control nodes.
	for round := xxhash.Sum64String(a.config.Self.Name); ; round++ {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		// Peers must still learn of a full disk on which the write fails.
		if err := a.ledger.Advance(); err != nil {
			a.config.Logger.Error("failed to advance the generation", "error", err)
		}
		peers := a.config.Host.ListPeers()
		if !a.config.Host.IsDiskFull() {
			peers = selectInRotation(peers, peersPerRound, round)
		}
		err := a.exchangeWithAll(ctx, mergeNodes(peers, a.selectControlNode(round)))
		if err := a.handleRollback(err); err != nil {
			a.config.Logger.Error("failed to record a rollback", "error", err)
		}
	}
}

// exchangeWithAll calls nodes concurrently and returns a *rollbackError or nil.
func (a *Agent) exchangeWithAll(ctx context.Context, nodes []routing.Node) error {
	ctx, cancel := context.WithTimeout(ctx, roundInterval)
	defer cancel()
	calls, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		calls.Go(func() error {
			if rollback, found := errors.AsType[*rollbackError](a.exchangeWith(ctx, node)); found {
				return rollback
			}
			return nil
		})
	}
	return calls.Wait()
}

// handleRollback resolves a *rollbackError, and returns any other err unchanged.
func (a *Agent) handleRollback(err error) error {
	rollback, found := errors.AsType[*rollbackError](err)
	if !found {
		return err
	}
	a.config.Logger.Error("marking all stored replicas as suspect", "reason", rollback)
	return a.abandonDirectoryID(rollback.Error())
}

// abandonDirectoryID starts a new generation counter. The replicas are marked
// first, because no witness refutes the new counter.
func (a *Agent) abandonDirectoryID(reason string) error {
	if err := a.config.Host.SuspectStoredReplicas(reason); err != nil {
		return err
	}
	return a.ledger.Renew()
}

// selectControlNode returns one node or, in most rounds of a large region, none.
func (a *Agent) selectControlNode(round uint64) []routing.Node {
	routingMap := a.config.Maps.Current()
	if routingMap == nil {
		return nil
	}
	period := uint64(1 + routingMap.NodeCount()/controlCallsPerRound)
	if round%period != 0 {
		return nil
	}
	return selectInRotation(a.listControlNodes(), 1, round/period)
}

func (a *Agent) listControlNodes() []routing.Node {
	routingMap := a.config.Maps.Current()
	if routingMap == nil {
		return nil
	}
	return slices.DeleteFunc(routingMap.CellNodes(routing.ControlCell), func(node routing.Node) bool {
		return node.Name == a.config.Self.Name
	})
}

// selectInRotation returns up to count nodes, so that consecutive rounds cover all of them.
func selectInRotation(nodes []routing.Node, count int, round uint64) []routing.Node {
	if len(nodes) <= count {
		return nodes
	}
	start := int(round%uint64(len(nodes))) * count % len(nodes)
	return slices.Concat(nodes[start:], nodes[:start])[:count]
}

func mergeNodes(nodes, additions []routing.Node) []routing.Node {
	for _, node := range additions {
		if !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
