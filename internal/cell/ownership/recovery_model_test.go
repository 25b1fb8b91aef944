package ownership

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// regionModel moves spans of three keys between three or four cells. A cell can stop at
// any time, and then returns as it was, or is recovered from any earlier state of
// its incarnation or from none. Each key must have at most one owner, and its data
// must keep the invariants of recovery_data_test.go.
type regionModel struct {
	random *rand.Rand
	cells  []*recoverableCell
	// routes has one element for each key. orders are the running moves. Both belong to the control cell.
	routes []routing.Route
	orders []Move
	// messages can be delivered at any time and any number of times.
	messages []func()
	// trace is formatted only after a failure.
	trace []func() string
	// One step in stopPeriod stops a cell, and one control round in controlPeriod runs.
	stopPeriod, controlPeriod int
	// violation is the first violation of an invariant on data.
	violation error
	// keepsFencedReplicas lets a survivor be of any incarnation.
	keepsFencedReplicas bool
}

type recoverableCell struct {
	model *regionModel
	modelReplica
	history []modelReplica
	// plan is what the operator saw at the recovery that started this incarnation.
	plan []*cellindexv1.SpanRecovery
	// survivor is what an inspection finds while the cell is stopped, and nil otherwise.
	survivor *modelReplica
	// isUnreachable means that an inspection finds no replica, and the cell can still return.
	// isDestroyed means that it cannot.
	isUnreachable, isDestroyed bool
	// attemptCount numbers the attempts to resolve disputes. Only the latest can commit.
	attemptCount int
	// barrierToken changes with each leader, and at the recovery of a cell with which this one has a move.
	barrierToken int
	// fenceClaims are the keys that the cell's fence publishes.
	fenceClaims routing.SpanSet
}

func newRegionModel(seed uint64) *regionModel { return newRegionModelWithCells(seed, 3) }

func newRegionModelWithCells(seed uint64, cellCount routing.CellID) *regionModel {
	return newRegionModelWithSpans(seed, cellCount, getBucketSpan)
}

func newRegionModelWithSpans(seed uint64, cellCount routing.CellID, getSpan func(int) routing.Span) *regionModel {
	m := &regionModel{random: rand.New(rand.NewPCG(seed, 0)), stopPeriod: 20, controlPeriod: 1}
	var initial modelReplica
	for i := range modelKeyCount {
		initial.copies[i].latest = &acknowledgedWrite{}
		m.routes = append(m.routes, routing.Route{
			Span:  getSpan(i),
			Cell:  1,
			Epoch: routing.InitialEpoch,
		})
	}
	state := NewState(1, routing.NewSpan(getSpan(0).Start(), getSpan(modelKeyCount-1).End()))
	for ; state.Cell <= cellCount; state, initial = NewState(state.Cell+1), (modelReplica{}) {
		m.cells = append(m.cells, &recoverableCell{})
		m.startIncarnation(m.getCell(state.Cell), initial, Recovery{State: state})
	}
	return m
}

func (c *recoverableCell) isServing() bool { return c.survivor == nil }

func (m *regionModel) startIncarnation(c *recoverableCell, survivor modelReplica, recovery Recovery) {
	survivor.State, survivor.Incarnation = NewState(recovery.State.Cell), c.Incarnation+1
	c.model, c.modelReplica, c.plan = m, survivor, recovery.Spans
	c.survivor, c.isUnreachable, c.isDestroyed = nil, false, false
	if !m.keepsFencedReplicas {
		c.history = nil
	}
	c.fenceClaims = recovery.State.ListUnroutedClaims(slices.Values(m.routes), c.fenceClaims)
	m.deleteCopies(c, recovery.PartialCopies...)
	c.commit(recovery.State, nil)
}

func (c *recoverableCell) commit(next *State, err error) bool {
	if err != nil || !c.isServing() {
		return false
	}
	if next != c.State {
		c.model.updateCopies(c, next)
		receipts := map[Move]Receipt{}
		for _, move := range next.Incoming {
			receipts[move] = c.Receipts[move]
		}
		c.ReplicaState = ReplicaState{next, receipts, c.Incarnation, c.Sequence + 1, false}
		if len(c.fenceClaims) > 0 {
			remaining := next.ListUnroutedClaims(slices.Values(c.model.routes), c.fenceClaims)
			c.fenceClaims = c.fenceClaims.Intersect(remaining)
		}
		c.history, c.Receipts = append(c.history, c.modelReplica), maps.Clone(receipts)
		c.model.trace = append(c.model.trace, func() string { return fmt.Sprint("  commit ", *next) })
	}
	return true
}

func (m *regionModel) getCell(id routing.CellID) *recoverableCell { return m.cells[id-1] }

func (m *regionModel) getRoutes(span routing.Span) []routing.Route {
	first, end := getKeyIndexes(span)
	return m.routes[first:end]
}

func (m *regionModel) announceMove(destination *recoverableCell) {
	first := m.random.IntN(len(m.routes))
	span := routing.NewSpan(m.routes[first].Span.Start(), m.routes[first+m.random.IntN(len(m.routes)-first)].Span.End())
	order := Move{
		ID:          fmt.Sprint("move-", len(m.trace)),
		Span:        span,
		Source:      m.routes[first].Cell,
		Destination: destination.Cell,
	}
	routes := m.getRoutes(span)
	for _, route := range routes {
		if route.Cell != order.Source || route.Cell == order.Destination || route.MoveDestination != noCell {
			return
		}
		order.Epoch = max(order.Epoch, route.Epoch+1)
	}
	source := m.getCell(order.Source)
	if source.isServing() && source.CheckOwned(span) == nil && destination.isServing() {
		for i := range routes {
			routes[i].MoveDestination = order.Destination
		}
		m.orders = append(m.orders, order)
		m.trace = append(m.trace, func() string { return fmt.Sprint(order, " with epoch ", order.Epoch) })
	}
}

// runControlRound mirrors what the control cell does with the report of c.
func (m *regionModel) runControlRound(c *recoverableCell) {
	if !c.isServing() {
		return
	}
	m.orders = slices.DeleteFunc(m.orders, func(order Move) bool {
		return order.Source == c.Cell && m.reconcileMove(c, order)
	})
	m.adoptClaims(c)
	if c.Cell == 1 {
		m.repairAutomatically()
	}
}

func (m *regionModel) adoptClaims(c *recoverableCell) {
	for _, claim := range c.ListOwned() {
		for i, route := range m.getRoutes(claim.Span) {
			if route.Epoch < claim.Epoch && !route.AnnouncesMoveOf(claim.Cell) {
				m.getRoutes(claim.Span)[i] = routing.Route{Span: route.Span, Cell: claim.Cell, Epoch: claim.Epoch}
			}
		}
	}
}

func (m *regionModel) repairAutomatically() {
	evidence := m.collectEvidence(nil)
	if len(evidence.Stopped) > 0 {
		return
	}
	repairs := PlanLosslessRepairs(evidence.Routes, evidence.Serving)
	if len(repairs) == 0 {
		repairs = PlanRepairsFromCopies(evidence.Routes, evidence.Serving)
	}
	for _, repair := range repairs {
		m.trace = append(m.trace, func() string { return fmt.Sprint("repair automatically ", repair) })
		for _, assignment := range repair.Assignments {
			if !m.commitAssignment(assignment) {
				break
			}
		}
	}
}

func (m *regionModel) tryControlRound(c *recoverableCell) {
	// Moves still start at the full rate, so that there are spans to dispute.
	canStartMove := slices.ContainsFunc(m.orders, func(order Move) bool {
		return order.Source == c.Cell && c.CheckOwned(order.Span) == nil
	})
	if m.controlPeriod == 1 || m.random.IntN(m.controlPeriod) == 0 || canStartMove {
		m.runControlRound(c)
	}
}

func (m *regionModel) reconcileMove(source *recoverableCell, order Move) (hasEnded bool) {
	if source.findOutgoingID(order.ID) >= 0 || source.IsDisputed(order.Span) {
		return false
	}
	copy(order.Secret[:], fmt.Sprint(m.random.Uint64()))
	isStarted := source.commit(source.StartMove(order))
	if isStarted {
		return false
	}
	for i, route := range m.getRoutes(order.Span) {
		if route.Epoch >= order.Epoch {
			continue
		}
		route.MoveDestination = noCell
		if source.HasHandedOff(order) {
			route.Cell, route.Epoch = order.Destination, order.Epoch
		}
		m.getRoutes(order.Span)[i] = route
	}
	return true
}

// advanceMoves takes one step of each move of c.
func (m *regionModel) advanceMoves(c *recoverableCell) {
	for _, move := range c.ListMoves() {
		peer := m.getCell(move.getPeer(c.Cell))
		switch outgoing, isSource := c.FindOutgoing(move); {
		case !c.isServing():
		case !isSource:
			if peer.isServing() && peer.Decide(move).Canceled {
				c.commit(c.Discard(move))
			}
		case outgoing.Phase == HandedOff:
			isActivated := peer.commit(peer.Activate(move, outgoing.Proof, peer.Receipts[move], 0))
			if isActivated {
				m.sendEnd(c, func() (*State, error) { return c.Finish(move) })
			}
		case outgoing.Phase == Fenced:
			c.commit(c.HandOff(move, Progress{Cursor: EndCursor, Sequence: outgoing.FenceSequence}, 0))
			proof := c.FindProof(move.Span.Start())
			m.send(func() { peer.commit(peer.Activate(move, proof, peer.Receipts[move], 0)) })
		case peer.commit(peer.Accept(move)):
			peer.Receipts[move] = Receipt{
				Progress:          Progress{Cursor: EndCursor, Sequence: c.Sequence + 1},
				SourceIncarnation: c.Incarnation,
			}
			copy(peer.getCopies(move.Span), c.getCopies(move.Span))
			peer.commit(peer.clone(), nil)
			c.commit(c.Fence(move, c.Sequence+1))
		}
	}
}

// sendEnd sends the message with which recipient ends a move, behind its recovery barrier.
func (m *regionModel) sendEnd(recipient *recoverableCell, transition func() (*State, error)) {
	token := recipient.barrierToken
	m.send(func() {
		if recipient.barrierToken == token {
			recipient.commit(transition())
		}
	})
}

func (m *regionModel) ListClaimants(span routing.Span) (cells []routing.CellID) {
	for _, route := range m.getRoutes(span) {
		cells = append(cells, route.Cell, route.MoveDestination)
	}
	for _, c := range m.cells {
		if c.fenceClaims.Overlaps(span) {
			cells = append(cells, c.Cell)
		}
	}
	return cells
}

func (m *regionModel) CollectEvidence() (Evidence, error) { return m.collectEvidence(nil), nil }

func (m *regionModel) ReadState(id routing.CellID) (*State, error) {
	if !m.getCell(id).isServing() {
		return nil, errors.New("the cell is stopped")
	}
	return m.getCell(id).State, nil
}

func (m *regionModel) advanceDisputes(c *recoverableCell) {
	c.attemptCount++
	for _, dispute := range c.Disputes {
		peer := m.getCell(dispute.Peer)
		if !c.isServing() || !peer.isServing() {
			continue
		}
		peerState, disputes, attemptNumber := peer.State, c.Disputes, c.attemptCount
		for _, move := range peerState.ListOpenMoves(c.Cell, dispute) {
			m.sendEnd(peer, func() (*State, error) {
				receipt := peer.Receipts[move]
				if move.Source == peer.Cell {
					receipt.SourceIncarnation = peer.Incarnation
				}
				return peer.Revoke(move, receipt, disputes...)
			})
		}
		others, err := c.ReadThirdCells(dispute, peerState, m)
		if err != nil {
			continue
		}
		m.send(func() {
			next, relinquished, err := c.Resolve(dispute, peerState, others...)
			if err == nil && c.isServing() && c.attemptCount == attemptNumber {
				m.deleteCopies(c, relinquished...)
				c.commit(next, nil)
			}
		})
	}
}

func (m *regionModel) send(deliver func()) { m.messages = append(m.messages, deliver) }

func (m *regionModel) stopCell(c *recoverableCell) {
	if c.isServing() {
		survivors := append(slices.Clip(c.history), modelReplica{ReplicaState: ReplicaState{State: NewState(c.Cell)}})
		position := m.random.IntN(len(survivors))
		c.survivor, c.isUnreachable = &survivors[position], position == len(c.history)
		c.survivor.IsFenced = !c.isUnreachable && c.survivor.Incarnation < c.Incarnation
		c.isUnreachable = c.isUnreachable || c.survivor.IsFenced
		c.barrierToken++
		stopped := *c
		m.trace = append(m.trace, func() string {
			return fmt.Sprintf("stop %v\n  leaving %v, fenced: %v",
				*stopped.State, *stopped.survivor.State, stopped.survivor.IsFenced)
		})
	}
}

// resumeCell returns the majority of c, which replaces its survivor.
func (m *regionModel) resumeCell(c *recoverableCell) {
	survivor := *c.survivor
	c.survivor, c.isUnreachable = nil, false
	m.recordLoss(survivor)
	m.trace = append(m.trace, func() string { return fmt.Sprint("resume ", c.Cell) })
}

func (m *regionModel) restartCell(c *recoverableCell) {
	if c.isServing() {
		return
	}
	majority, survivor := c.modelReplica, *c.survivor
	if m.random.IntN(4) == 0 && !c.isDestroyed {
		m.resumeCell(c)
		return
	}
	evidence := m.collectEvidence(c)
	recovery, err := Recover(survivor.ReplicaState, evidence)
	if refusal, ok := errors.AsType[*UnreachableCellError](err); ok {
		// The operator either waits for the cell, or starts its nodes without their disks.
		if other := m.getCell(refusal.Unreachable); m.random.IntN(2) == 0 {
			other.isUnreachable, other.isDestroyed = false, true
		}
		return
	}
	for _, other := range m.cells {
		// An attempt does not outlast both the loss and the recovery of a cell.
		other.attemptCount++
		if slices.ContainsFunc(other.ListMoves(), func(move Move) bool { return move.involvesCell(c.Cell) }) {
			other.barrierToken++
		}
	}
	mustCommit(recovery.State, err)
	m.trace = append(m.trace, func() string { return fmt.Sprint("recover ", c.Cell, " with routes ", evidence.Routes) })
	m.startIncarnation(c, survivor, recovery)
	m.recordLoss(majority)
}

func (m *regionModel) collectEvidence(recovered *recoverableCell) Evidence {
	evidence := Evidence{Routes: slices.Clone(m.routes)}
	for _, other := range m.cells {
		switch {
		case other == recovered:
		case other.isServing():
			evidence.Serving = append(evidence.Serving, other.State)
		default:
			evidence.Stopped = append(evidence.Stopped, other.survivor.ReplicaState)
			if other.isUnreachable {
				evidence.Unreachable = append(evidence.Unreachable, other.Cell)
			}
		}
	}
	return evidence
}

func (m *regionModel) takeRandomStep() {
	steps := []func(*recoverableCell){
		m.announceMove,
		m.tryControlRound,
		m.advanceMoves,
		m.advanceMoves,
		m.advanceDisputes,
		m.restartCell,
	}
	if m.routes[0].Span.IsPartial() {
		steps = append(steps, m.splitOrMerge)
	}
	switch c := m.cells[m.random.IntN(len(m.cells))]; {
	case m.random.IntN(m.stopPeriod) == 0:
		m.stopCell(c)
	case m.random.IntN(4) == 0 && len(m.messages) > 0:
		// Recent messages are the most likely to have an effect.
		m.messages[max(0, len(m.messages)-1-int(3*m.random.ExpFloat64()))]()
	default:
		steps[m.random.IntN(len(steps))](c)
	}
}

// runUntilStable restarts every cell, and runs until every move and dispute should have ended.
func (m *regionModel) runUntilStable() {
	for slices.ContainsFunc(m.cells, func(c *recoverableCell) bool { return !c.isServing() }) {
		m.runRound()
	}
	for range 11 {
		m.runRound()
	}
	// A source cancels a move that has stalled, as when its destination has a false claim.
	for _, c := range m.cells {
		for _, outgoing := range c.Outgoing {
			if outgoing.Phase == Copying && c.commit(c.Cancel(outgoing.ID, "no progress")) {
				m.runUntilStable()
			}
		}
	}
}

func (m *regionModel) runRound() {
	for _, c := range m.cells {
		m.restartCell(c)
		m.runControlRound(c)
		m.advanceMoves(c)
		m.advanceDisputes(c)
	}
	m.deliverMessages()
}

func (m *regionModel) deliverMessages() {
	for _, deliver := range m.messages {
		deliver()
	}
	m.messages = nil
}

func (m *regionModel) listOwners(route routing.Route) (owners []routing.CellID) {
	for _, c := range m.cells {
		if c.isServing() && c.FindOwned(route.Span.Start()) != nil {
			owners = append(owners, c.Cell)
		}
	}
	return owners
}

func (m *regionModel) checkExclusiveOwnership() error {
	for _, route := range m.routes {
		if owners := m.listOwners(route); len(owners) > 1 {
			return fmt.Errorf("key %v has the owners %v", route.Span, owners)
		}
	}
	return nil
}

func (m *regionModel) takeCheckedSteps(stepCount int) error {
	for range stepCount {
		m.takeRandomStep()
		if err := errors.Join(m.violation, m.checkExclusiveOwnership()); err != nil {
			return err
		}
	}
	return nil
}

func (m *regionModel) run(stepCount int) error {
	if err := m.takeCheckedSteps(stepCount); err != nil {
		return err
	}
	m.runUntilStable()
	return m.checkSettled()
}

func (m *regionModel) checkSettled() error {
	for _, c := range m.cells {
		if len(c.Disputes)+len(c.ListMoves()) > 0 {
			return fmt.Errorf("%v has not settled", c.Cell)
		}
	}
	for _, route := range m.routes {
		if owners := m.listOwners(route); !slices.Equal(owners, []routing.CellID{route.Cell}) {
			return fmt.Errorf("route %v ends with the owners %v", route, owners)
		}
	}
	m.checkSettledCopies()
	m.checkOwnerEpochs()
	return m.violation
}

func (m *regionModel) formatTrace() string {
	var lines []string
	for _, format := range m.trace {
		lines = append(lines, format())
	}
	for _, c := range m.cells {
		lines = append(lines, fmt.Sprintf("end %v", *c.State))
	}
	return strings.Join(lines, "\n")
}

func runRecoveryModels(t *testing.T, seedCount uint64) {
	for seed := range seedCount {
		m := newRegionModel(seed)
		if err := m.run(10 + int(seed%400)); err != nil {
			require.NoError(t, err, "seed %d:\n%s", seed, m.formatTrace())
		}
	}
}

func TestEachKeyHasOneOwnerAfterRandomRecoveries(t *testing.T) {
	t.Parallel()
	runRecoveryModels(t, 500)
}

// newHarshModel returns a model with frequent stops or a lagging map, and its step count.
func newHarshModel(seed uint64) (m *regionModel, stepCount int) {
	m = newRegionModel(seed)
	m.stopPeriod, m.controlPeriod = []int{20, 12, 30}[seed%3], []int{1, 5, 30}[seed/3%3]
	return m, 100 + int(seed%400)
}

// runFourCellModels leaves room for a cell that is in no route of a dispute between two others.
func runFourCellModels(t *testing.T, seedCount uint64) {
	for seed := range seedCount {
		harsh, stepCount := newHarshModel(seed)
		m := newRegionModelWithCells(seed, 4)
		m.stopPeriod, m.controlPeriod = harsh.stopPeriod, harsh.controlPeriod
		if err := m.run(2 * stepCount); err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, m.formatTrace())
		}
	}
}

func TestEachKeyHasOneOwnerAmongFourCells(t *testing.T) {
	t.Parallel()
	runFourCellModels(t, 500)
}

func runFencedReplicaModels(t *testing.T, seedCount uint64) {
	for seed := range seedCount {
		requireValidHarshRun(t, seed, true)
	}
}

func requireValidHarshRun(t *testing.T, seed uint64, keepsFencedReplicas bool) {
	m, stepCount := newHarshModel(seed)
	m.keepsFencedReplicas = keepsFencedReplicas
	if err := m.run(stepCount); err != nil {
		t.Fatalf("seed %d: %v\n%s", seed, err, m.formatTrace())
	}
}

func TestEachKeyHasOneOwnerAfterRecoveriesFromFencedReplicas(t *testing.T) {
	t.Parallel()
	runFencedReplicaModels(t, 3000)
	// In this one, only a fence shows the cell that can serve a disputed key.
	requireValidHarshRun(t, 267_503, true)
}

func TestDisputeKeepsTheCopyOfACellThatAwaitsAThirdCell(t *testing.T) {
	for _, seed := range []uint64{28_838, 97_814, 181_841, 188_984} {
		requireValidHarshRun(t, seed, false)
	}
}
