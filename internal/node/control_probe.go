package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// No client probes the control cell, so its followers check the leader's address themselves.

const (
	controlProbeInterval = 2 * time.Second
	// After maxControlSilence the leader leaves, unless its load or distance explains the silence.
	// That takes one probe that times out, or two that fail at once.
	maxControlSilence = 2 * controlProbeInterval
	// controlConfirmationTimeout is short, because commands wait meanwhile. A distant leader explains its silence.
	controlConfirmationTimeout = 500 * time.Millisecond
)

// probeControlLeader reports a leader that answers no new connection, until ctx ends.
func (n *Node) probeControlLeader(ctx context.Context, running *replica.Replica) {
	defer running.ContainPanic()
	var term uint64
	var silence time.Duration
	for concurrent.Sleep(ctx, controlProbeInterval) {
		state := running.TermState()
		address := state.Leader.GetAddress()
		if state.Term != term {
			term, silence = state.Term, 0
		}
		startTime := time.Now()
		if address == "" || state.Leader.GetReplicaId() == state.ReplicaID || n.dialer.ProbeAddress(ctx, address) {
			silence = 0
			continue
		}
		probeDuration := min(time.Since(startTime), transport.MaxRoundTrip) // This process can have been paused.
		// The reporter becomes the leader, so a fault of its own connections must not count.
		if !n.probeOtherNode(ctx, address) || running.TermState().Term != term {
			continue
		}
		// Such a fault can have ended during the first probe.
		confirmation, cancel := context.WithTimeout(ctx, controlConfirmationTimeout)
		hasAnswered := n.dialer.ProbeAddress(confirmation, address)
		cancel()
		if hasAnswered {
			silence = 0
			continue
		}
		switch silence += controlProbeInterval + probeDuration; {
		case silence >= transport.MaxAddressSilence:
			running.ReportLeaderFault(replica.LeaderUnreachable)
		case silence >= maxControlSilence:
			running.ReportLeaderFault(replica.LeaderSilent)
		}
	}
}

// probeOtherNode reports whether a random node, other than this one and that at leaderAddress, answers.
func (n *Node) probeOtherNode(ctx context.Context, leaderAddress string) bool {
	routingMap := n.maps.Current()
	if routingMap == nil {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(routingMap.Nodes()), func(other routing.Node) bool {
		return other.Name == n.self.Name || other.Address == leaderAddress
	})
	return len(others) > 0 && n.dialer.ProbeAddress(ctx, others[rand.IntN(len(others))].Address)
}
