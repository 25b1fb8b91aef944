package callserver

import (
	"slices"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

const (
	// probeCheckInterval is the longest time from a change of the leader to the answer of a held probe.
	probeCheckInterval = 5 * time.Millisecond
	// maxHeldProbeCount bounds the probes that a node holds for one cell. It answers further ones at once.
	maxHeldProbeCount = 1 << 14
)

func (c *connection) answerProbe(probe *call) {
	cellID, regionID := routing.CellID(probe.message.Cell), probe.message.RegionId
	hosted, routingMap := c.server.config.FindCell(cellID), c.server.config.Maps.Current()
	executor := c.server.getExecutor(cellID)
	probe.reply.Replica = &callpb.ReplicaState{}
	switch {
	case routingMap != nil && regionID != "" && regionID != routingMap.RegionID():
		probe.fail(cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE,
			"the node at %s belongs to region %q, expected %q", c.server.config.Address, routingMap.RegionID(), regionID))
		return
	case hosted == nil || executor == nil || routingMap == nil:
		probe.fail(newNotHostedError(cellID))
		return
	}
	if address := findRelayAddress(probe, hosted); address != "" {
		c.server.relay.forwardCall(probe, hosted, address)
		return
	}
	state := describeReplica(hosted)
	if !state.IsLeader && state.EqualVT(probe.message.KnownState) {
		executor.probes.hold(probe)
	} else {
		probe.sendReply(&callpb.Reply{Replica: state})
	}
}

// describeReplica returns an empty state if hosted is nil.
func describeReplica(hosted Cell) *callpb.ReplicaState {
	if hosted == nil {
		return &callpb.ReplicaState{}
	}
	term := hosted.TermState()
	state := &callpb.ReplicaState{
		Incarnation: term.Incarnation,
		Term:        term.Term,
		ReplicaId:   term.ReplicaID,
		IsLeader:    term.Serving,
		CanRelay:    true,
	}
	if !term.Serving {
		state.LeaderAddress = term.Leader.GetAddress()
	}
	return state
}

// heldProbes delays the probes of one cell until the replica has something new to report.
// Clients that wait for a leader then learn of it at once, and add almost no load meanwhile.
type heldProbes struct {
	findCell func() Cell

	mutex sync.Mutex
	// timer runs while probes is not empty.
	timer  *time.Timer
	probes []*call
}

func (h *heldProbes) hold(probe *call) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch len(h.probes) {
	case 0:
		h.timer = time.AfterFunc(probeCheckInterval, h.answerDueProbes)
	case maxHeldProbeCount:
		probe.sendReply(&callpb.Reply{Replica: probe.message.KnownState})
		return
	}
	probe.startTime = time.Now()
	h.probes = append(h.probes, probe)
}

func (h *heldProbes) answerDueProbes() {
	state, due := h.takeDueProbes()
	for _, probe := range due {
		probe.sendReply(&callpb.Reply{Replica: state})
	}
}

func (h *heldProbes) takeDueProbes() (state *callpb.ReplicaState, due []*call) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state, now := describeReplica(h.findCell()), time.Now()
	h.probes = slices.DeleteFunc(h.probes, func(probe *call) bool {
		isDue := now.Sub(probe.startTime) >= callpb.MaxProbeHoldDuration || !state.EqualVT(probe.message.KnownState)
		if isDue {
			due = append(due, probe)
		}
		return isDue
	})
	if len(h.probes) > 0 {
		h.timer.Reset(probeCheckInterval)
	}
	return state, due
}
