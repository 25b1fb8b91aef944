package callserver

import (
	"slices"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

const (
	// probeCheckInterval is how late a probe may be answered after it expires, or its replica starts or stops.
	probeCheckInterval = 100 * time.Millisecond
	// maxHeldProbeCount bounds the probes that a node holds for one cell. It answers further ones at once.
	maxHeldProbeCount = 1 << 14
	// maxProbeSize bounds the memory of a held probe. It fits a region ID, a zone and the longest address.
	maxProbeSize = 512
)

func (c *connection) answerProbe(probe *call, size int) {
	if size > maxProbeSize {
		probe.fail(cellindexv1.Errorf(cellindexv1.Error_INVALID_ARGUMENT,
			"the probe has %d bytes, expected at most %d", size, maxProbeSize))
		return
	}
	c.joinZone(probe.message.Zone)
	cellID := routing.CellID(probe.message.Cell)
	hosted, routingMap := c.server.config.FindCell(cellID), c.server.config.Maps.Current()
	probe.reply.Replica = &callpb.ReplicaState{}
	if routingMap == nil {
		probe.fail(newNotHostedError(cellID))
		return
	}
	if failure := c.server.checkRegion(probe.message.RegionId); failure != nil {
		probe.fail(failure)
		return
	}
	if hosted == nil && !c.server.expectsReplica(routingMap, cellID) {
		probe.fail(newNotHostedError(cellID))
		return
	}
	if address := findLeaderAddress(probe, hosted); address != "" {
		c.server.forwardToLeader(probe, hosted, address)
		return
	}
	state := c.server.ensureExecutor(cellID).probes.holdUnlessAnswerable(probe)
	if state != nil {
		probe.sendReply(&callpb.Reply{Replica: state})
	}
}

// checkRegion returns nil if regionID is empty or that of the node's routing map.
func (s *Server) checkRegion(regionID string) *cellindexv1.Error {
	switch routingMap := s.config.Maps.Current(); {
	case regionID == "":
	case routingMap == nil:
		return cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE,
			"the node at %s belongs to no region, expected %q", s.config.Address, regionID)
	case routingMap.RegionID() != regionID:
		return cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE,
			"the node at %s belongs to region %q, expected %q", s.config.Address, routingMap.RegionID(), regionID)
	}
	return nil
}

// expectsReplica reports whether routingMap assigns a data cell to this node, whose replica may still be starting.
func (s *Server) expectsReplica(routingMap *routing.Map, id routing.CellID) bool {
	return id != routing.ControlCell && slices.ContainsFunc(routingMap.CellNodes(id), func(node routing.Node) bool {
		return node.Address == s.config.Address
	})
}

// revealsLeader reports whether state helps the sender of probe to find the leader.
func revealsLeader(state *callpb.ReplicaState, probe *call) bool {
	return state.IsLeader || state.LeaderAddress != "" && !state.EqualVT(probe.message.KnownState)
}

func describeReplica(term *replica.TermState) *callpb.ReplicaState {
	state := &callpb.ReplicaState{
		Incarnation: term.Incarnation,
		Term:        term.Term,
		ReplicaId:   term.ReplicaID,
		IsLeader:    term.Serving,
	}
	if !term.Serving {
		state.LeaderAddress = term.Leader.GetAddress()
	}
	return state
}

// heldProbes delays the probes of one cell until the replica has a leader to report.
// Clients that wait for a leader then learn of it at once, and add almost no load meanwhile.
type heldProbes struct {
	findCell func() CellReplica
	closed   <-chan struct{}

	mutex sync.Mutex
	// One goroutine runs answerProbes while probes is not empty.
	probes []*call
}

// getTermState returns an empty state if the node no longer hosts the cell.
func (h *heldProbes) getTermState() *replica.TermState {
	if hosted := h.findCell(); hosted != nil {
		return hosted.TermState()
	}
	return &replica.TermState{}
}

// holdUnlessAnswerable returns nil if it holds probe, and otherwise the state with which to answer it.
func (h *heldProbes) holdUnlessAnswerable(probe *call) *callpb.ReplicaState {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state := describeReplica(h.getTermState())
	if revealsLeader(state, probe) || len(h.probes) == maxHeldProbeCount {
		return state
	}
	if len(h.probes) == 0 {
		go h.answerProbes()
	}
	probe.startTime = time.Now()
	h.probes = append(h.probes, probe)
	return nil
}

func (h *heldProbes) answerProbes() {
	for ticks := time.Tick(probeCheckInterval); ; {
		term, due, remainingCount := h.takeDueProbes()
		state, isHosted := describeReplica(term), h.findCell() != nil
		for _, probe := range due {
			if isHosted {
				probe.sendReply(&callpb.Reply{Replica: state})
			} else {
				probe.fail(newNotHostedError(routing.CellID(probe.message.Cell)))
			}
		}
		if remainingCount == 0 {
			return
		}
		select {
		case <-term.Replaced:
		case <-ticks:
		case <-h.closed:
			return
		}
	}
}

func (h *heldProbes) takeDueProbes() (term *replica.TermState, due []*call, remainingCount int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	term = h.getTermState()
	state, now := describeReplica(term), time.Now()
	h.probes = slices.DeleteFunc(h.probes, func(probe *call) bool {
		isDue := now.Sub(probe.startTime) >= callpb.MaxProbeHoldDuration || revealsLeader(state, probe)
		if isDue {
			due = append(due, probe)
		}
		return isDue
	})
	return term, due, len(h.probes)
}
