package gossip

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	roundInterval = time.Second
	// minRoundInterval limits the rate of the rounds that votes start early.
	minRoundInterval = 40 * time.Millisecond
	peersPerRound    = 8
	// controlCallsPerRound limits the calls of the whole region to the control nodes.
	controlCallsPerRound = 200
	// stalledWriteTimeout is longer than a sync on a disk that is only busy.
	stalledWriteTimeout = 10 * time.Second
	// startupPeriod outlasts the elections of the cells that can elect a leader when a node starts.
	startupPeriod = 5 * time.Second
	// contactTimeout outlasts the rounds that call only witnesses in a lost zone.
	contactTimeout = 10 * time.Second
)

// runRounds advances the generation and reports it to witnesses in rotation.
func (a *Agent) runRounds(ctx context.Context) {
	roundContext := a.startRoundTimer(ctx)
	// A process that a machine snapshot has reverted must not count past the evidence. Each round
	// therefore repeats a witness of the previous one, and advances only if that one had any.
	var accepted []routing.Node
	isWitnessed := true
	// The offset spreads nodes that started together over the control nodes.
	for round := xxhash.Sum64String(a.config.Self.Name); ; round++ {
		<-roundContext.Done()
		if ctx.Err() != nil {
			return
		}
		a.config.Host.UpdateLogMarks()
		writeLedger := a.ledger.Sync
		if isWitnessed {
			writeLedger = a.ledger.Advance
		}
		// Peers must still learn of a full disk on which the write fails.
		err := writeLedger()
		if err != nil {
			a.config.Logger.Error("failed to write the generations", "error", err)
		}
		roundContext = a.startRoundTimer(ctx)
		witnesses, rule := a.listWitnesses()
		witnesses = mergeNodes(a.selectWitnesses(witnesses, round), accepted[:min(1, len(accepted))])
		accepted, err = a.exchangeWithAll(roundContext, witnesses)
		isWitnessed = len(accepted) > 0
		if index := rule.FindNodeInOtherDomain(a.config.Self.Name, accepted); index >= 0 {
			accepted = accepted[index:] // The next round repeats that witness.
			a.firstContactTime.CompareAndSwap(nil, new(time.Now()))
			a.lastContactTime.Store(new(time.Now()))
		}
		if err := a.handleRollback(err); err != nil {
			a.config.Logger.Error("failed to record a rollback", "error", err)
		}
	}
}

// IsConnected reports whether the rounds have reached witnesses for startupPeriod, and still do. Those in the
// node's own failure domain do not count, because a partitioned domain has the majority of no cell.
func (a *Agent) IsConnected() bool {
	last := a.lastContactTime.Load()
	return last != nil && time.Since(*last) < contactTimeout && time.Since(*a.firstContactTime.Load()) >= startupPeriod
}

// DescribeDiskFailure is empty while the rounds can write the generation. It performs no I/O.
// That write is the only one of a node without replicas.
func (a *Agent) DescribeDiskFailure() string {
	if err := a.ledger.CheckWrites(stalledWriteTimeout); err != nil {
		return err.Error()
	}
	return ""
}

// startRoundTimer returns a context that ends when the next round is due. A vote makes it due
// early, because a copy of the disk from before that vote would follow a deposed leader.
func (a *Agent) startRoundTimer(ctx context.Context) context.Context {
	ctx, cancel := context.WithTimeout(ctx, roundInterval)
	go func() {
		defer cancel()
		concurrent.Sleep(ctx, minRoundInterval)
		select {
		case <-ctx.Done():
		case <-a.config.Host.Voted():
		}
	}()
	return ctx
}

// selectWitnesses returns all witnesses while they need this node's state urgently.
func (a *Agent) selectWitnesses(witnesses []routing.Node, round uint64) []routing.Node {
	if !a.config.Host.IsDiskFull() && !a.hasMoved() {
		witnesses = selectInRotation(witnesses, peersPerRound, round)
	}
	return mergeNodes(witnesses, a.selectControlNode(round))
}

// exchangeWithAll calls nodes concurrently, and returns those that accepted the claim.
// The error is a *rollbackError or nil.
func (a *Agent) exchangeWithAll(ctx context.Context, nodes []routing.Node) ([]routing.Node, error) {
	ctx, cancel := context.WithTimeout(ctx, roundInterval)
	defer cancel()
	calls, ctx := errgroup.WithContext(ctx)
	accepted := make([]routing.Node, len(nodes))
	for i, node := range nodes {
		calls.Go(func() error {
			err := a.exchangeWith(ctx, node)
			if rollback, found := errors.AsType[*rollbackError](err); found {
				return rollback
			}
			if err == nil {
				accepted[i] = node
			} else if status.Code(err) == codes.DeadlineExceeded && a.config.ReportSlowCall != nil {
				a.config.ReportSlowCall(node)
			}
			return nil
		})
	}
	err := calls.Wait()
	return slices.DeleteFunc(accepted, func(node routing.Node) bool { return node.Name == "" }), err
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
	if err := a.config.Host.SuspectReplicas(reason); err != nil {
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
