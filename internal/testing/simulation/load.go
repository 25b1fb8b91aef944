package simulation

import (
	"context"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/testing/faultnet"
	"github.com/vokara/cellindex/internal/testing/verify"
	"github.com/vokara/cellindex/internal/testing/verify/check"
	"github.com/vokara/cellindex/internal/testing/verify/load"
)

const callsPerSecondPerCell = 40

// ClientHosts are the hosts of the clients of a Load. The first reads from leaders,
// and the second from followers.
var ClientHosts = []string{"client-1", "client-2"}

// Load is a recorded load on a versioned and an unversioned bucket in every cell.
type Load struct {
	*load.Recorder
	region *Region
}

// StartLoad returns once every bucket has acknowledged writes. Each observed machine
// gets a reader that reaches no other node, and so keeps asking a deposed leader.
// One more reader then reaches all nodes, and so leaves such a leader only by its term checks.
func (r *Region) StartLoad(observedMachines ...*Machine) *Load {
	config := load.Config{Seed: r.config.Seed, CallsPerSecond: float64(callsPerSecondPerCell * r.config.CellCount)}
	for i, host := range ClientHosts {
		config.Clients = append(config.Clients, r.connectClient(r.newEndpoint(host), client.Config{
			Endpoints: r.listAddresses(), FollowerReads: i > 0,
		}))
	}
	if len(observedMachines) > 0 {
		config.Observers = append(config.Observers, r.NewClient("observer-of-all"))
	}
	for _, observed := range observedMachines {
		host := "observer-of-" + observed.Name
		for _, machine := range r.Machines {
			r.Network.SetConditions(faultnet.Link{From: host, To: machine.Name}, faultnet.Conditions{
				Blocked: machine != observed,
			})
		}
		config.Observers = append(config.Observers, r.connectClient(r.newEndpoint(host), client.Config{
			Endpoints: []string{observed.getAddress()},
		}))
	}
	ctx, cancel := context.WithTimeout(r.t.Context(), RecoveryTimeout)
	defer cancel()
	recorder, err := load.Start(ctx, config)
	require.NoError(r.t, err)
	r.t.Cleanup(recorder.Stop)
	started := &Load{recorder, r}
	started.RequireProgress()
	return started
}

// RequireProgress waits until every bucket has acknowledged further writes.
func (l *Load) RequireProgress() {
	l.region.t.Helper()
	ctx, cancel := context.WithTimeout(l.region.t.Context(), RecoveryTimeout)
	defer cancel()
	require.NoError(l.region.t, l.WaitForWrites(ctx, 4))
}

// RequireValidHistory stops the load, audits the buckets and checks the history.
func (l *Load) RequireValidHistory() *check.Report {
	l.region.t.Helper()
	ctx, cancel := context.WithTimeout(l.region.t.Context(), RecoveryTimeout)
	defer cancel()
	recorded, err := l.Finish(ctx)
	require.NoError(l.region.t, err)
	report := check.Histories(time.Minute, recorded)
	l.region.requireNoViolation(report.Violations)
	return report
}

// RequireEqualReplicas waits until the region is healthy, and compares the digests
// of each cell's replicas.
func (r *Region) RequireEqualReplicas() {
	r.t.Helper()
	r.WaitUntilHealthy()
	r.requireNoViolation(r.ScrubCells())
}

// ScrubCells makes every replica read all of its data, and returns the cells whose replicas differ.
func (r *Region) ScrubCells() []check.Violation {
	ctx, cancel := context.WithTimeout(r.t.Context(), RecoveryTimeout)
	defer cancel()
	return verify.CheckReplicas(ctx, routing.MustParseMap(r.NewClient("map-reader").Map()), transport.Dialer{
		Network: r.newEndpoint("scrubber"),
	})
}

func (r *Region) requireNoViolation(violations []check.Violation) {
	r.t.Helper()
	for _, violation := range violations {
		r.t.Errorf("%s violated in %s: %s", violation.Guarantee, violation.Subject, violation.Message)
	}
	require.Zero(r.t, len(violations), "violations")
}
