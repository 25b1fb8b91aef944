package replica_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

// counterHistory checks that a counter is linearizable: no increment's value
// occurs twice, and no call returns less than was observed before it began.
type counterHistory struct {
	t  *testing.T
	mu sync.Mutex
	// observedValue is the highest value that a completed call has returned.
	observedValue     int
	acknowledged      map[int]bool
	unknownCount      int
	leaderReadCount   int
	followerReadCount int
}

func (h *counterHistory) getObservedValue() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.observedValue
}

func (h *counterHistory) incrementCounter(r *replica.Replica) {
	lowerBound := h.getObservedValue()
	command := proposeIncrement(r, "counter")
	err := <-command.result
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case err == nil:
		assert.Greater(h.t, command.value, lowerBound, "increment of a stale value")
		assert.False(h.t, h.acknowledged[command.value], "value %d was acknowledged twice", command.value)
		h.acknowledged[command.value], h.observedValue = true, max(h.observedValue, command.value)
	case errors.Is(err, replica.ErrOutcomeUnknown):
		h.unknownCount++
	}
}

func (h *counterHistory) readCounter(n *node, r *replica.Replica) {
	lowerBound, state := h.getObservedValue(), r.TermState()
	encoded, err := readValue(n, r, "counter")
	if err != nil {
		assert.NotErrorIs(h.t, err, errStoreRead)
		return
	}
	value, err := strconv.Atoi(cmp.Or(encoded, "0"))
	assert.NoError(h.t, err)
	h.mu.Lock()
	defer h.mu.Unlock()
	assert.GreaterOrEqual(h.t, value, lowerBound, "stale read; leader: %t", state.Serving)
	h.observedValue = max(h.observedValue, value)
	if state.Serving {
		h.leaderReadCount++
	} else {
		h.followerReadCount++
	}
}

// runClients calls a node's replica, whether or not it leads.
func (h *counterHistory) runClients(ctx context.Context, n *node, r *replica.Replica) {
	var clients sync.WaitGroup
	for _, interval := range []time.Duration{23 * time.Millisecond, 37 * time.Millisecond} {
		clients.Go(func() {
			for concurrent.Sleep(ctx, interval) {
				clients.Go(func() { h.readCounter(n, r) })
			}
		})
		clients.Go(func() {
			for concurrent.Sleep(ctx, interval) {
				h.incrementCounter(r)
			}
		})
	}
	clients.Wait()
}

// newLossyFilter cuts random directed links, and drops, delays and duplicates on the others.
func newLossyFilter(g *group, random *rand.Rand) replicatest.Filter {
	cut := map[[2]*node]bool{}
	for _, from := range g.Nodes() {
		for _, to := range g.Nodes() {
			cut[[2]*node{from, to}] = random.IntN(6) == 0
		}
	}
	random = rand.New(rand.NewPCG(random.Uint64(), 0))
	return func(from, to *node, _ *peerpb.RaftMessage) deliveryRule {
		rule := deliveryRule{Drop: cut[[2]*node{from, to}] || random.IntN(20) == 0, Duplicate: random.IntN(2) == 0}
		if random.IntN(10) == 0 {
			rule.Delay = time.Millisecond << random.IntN(12)
		}
		return rule
	}
}

func injectRandomFault(t *testing.T, g *group, random *rand.Rand) {
	nodes := g.Nodes()
	target := nodes[random.IntN(len(nodes))]
	leader := target
	for _, n := range nodes {
		if n.Replica() == nil && random.IntN(2) == 0 {
			n.Restart()
		}
		if n.Replica() != nil && n.Replica().TermState().Serving {
			leader = n
		}
	}
	if leader.Replica() == nil {
		return
	}
	switch random.IntN(10) {
	case 0:
		target.Crash()
	case 1:
		leader.Crash()
	case 2:
		restartAllNodes(g)
	case 3: // The others elect a successor long before the leader notices.
		g.Isolate(leader)
		for _, n := range nodes {
			if n.Replica() != nil {
				n.Replica().ReportDisconnected(leader.Member().Address)
			}
		}
	case 4, 5:
		g.SetFilter(newLossyFilter(g, random))
	case 6:
		_ = leader.Replica().TransferLeadership(newContext(t), 0) // It may fail under faults.
	case 7:
		require.NoError(t, leader.Store().Flush())
	default:
		g.SetFilter(nil)
	}
}

func healGroup(g *group) {
	g.SetFilter(nil)
	for _, n := range g.Nodes() {
		if n.Replica() == nil {
			n.Restart()
		}
	}
	time.Sleep(3 * time.Second) // Delayed messages can still cause an election.
	g.WaitUntil("the replacement has finished", func() bool {
		return g.WaitForLeader().Replica().Descriptor().Replacement == nil
	})
}

// runRandomFaults replaces members while nodes and links fail under load.
func runRandomFaults(t *testing.T, seed uint64) {
	history := &counterHistory{t: t, acknowledged: map[int]bool{}}
	options := replicatest.Options{VoterCount: 3 + 2*int(seed%2), Serve: history.runClients}
	runGroup(t, options, func(t *testing.T, g *group, _ *node) {
		random := rand.New(rand.NewPCG(seed, 0))
		for range 2 {
			leader := g.WaitForLeader()
			old := leader.Replica().Descriptor().Members[random.IntN(options.VoterCount)]
			startReplacement(t, leader, old.ReplicaId, g.AddNode())
			for range 15 {
				injectRandomFault(t, g, random)
				time.Sleep(time.Millisecond << random.IntN(12))
			}
			healGroup(g)
		}
		g.RequireEqualDigests()
		for _, n := range g.Nodes() {
			if err := n.Replica().Err(); err != nil {
				require.ErrorIs(t, err, replica.ErrRemoved, n.Name)
			}
		}

		lowerBound := history.getObservedValue()
		final, err := strconv.Atoi(readLocalValue(t, g.WaitForLeader(), "counter"))
		require.NoError(t, err)
		for _, n := range g.Nodes() {
			n.Crash()
		}
		require.GreaterOrEqual(t, final, lowerBound)
		require.LessOrEqual(t, final, len(history.acknowledged)+history.unknownCount, "a refused increment took effect")
		require.Greater(t, len(history.acknowledged), 100)
		require.Greater(t, history.leaderReadCount, 100)
		require.Greater(t, history.followerReadCount, 100)
	})
}

func TestCounterIsLinearizableUnderRandomFaults(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { runRandomFaults(t, seed) })
	}
}
