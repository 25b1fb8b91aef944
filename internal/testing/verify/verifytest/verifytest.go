// Package verifytest runs a checked load during a test that injects its own faults.
package verifytest

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/verify"
	"github.com/vokara/cellindex/internal/testing/verify/check"
	"github.com/vokara/cellindex/internal/testing/verify/load"
)

// Load is a recorded load on two buckets in every cell of a region.
type Load struct {
	*load.Recorder
	t      testing.TB
	region *devtest.Region
	client *client.Client
}

// StartLoad starts a load whose calls time out after client.MaxCommitTimeout. It
// returns once every bucket has acknowledged some writes.
func StartLoad(t testing.TB, region *devtest.Region) *Load {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), devtest.Timeout)
	defer cancel()
	connected := region.NewClient()
	recorder, err := load.Start(ctx, load.Config{
		Clients:        []*client.Client{connected},
		Seed:           rand.Uint64(),
		CallsPerSecond: 400,
		CallTimeout:    client.MaxCommitTimeout,
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		connected.Close()
		recorder.Stop()
	})
	started := &Load{recorder, t, region, connected}
	started.RequireProgress()
	return started
}

// RequireProgress waits until every bucket has acknowledged further writes.
func (l *Load) RequireProgress() {
	l.t.Helper()
	ctx, cancel := context.WithTimeout(l.t.Context(), devtest.Timeout)
	defer cancel()
	require.NoError(l.t, l.WaitForWrites(ctx, 8))
}

// RequireValidHistory stops the load, audits the buckets and checks the history.
func (l *Load) RequireValidHistory() *check.Report {
	l.t.Helper()
	ctx, cancel := context.WithTimeout(l.t.Context(), devtest.Timeout)
	defer cancel()
	recorded, err := l.Finish(ctx)
	require.NoError(l.t, err)
	report := check.Histories(check.DefaultTimeout, recorded)
	require.Empty(l.t, report.Violations)
	return report
}

// RequireEqualReplicas compares the digests of all replicas, which must all be running.
func (l *Load) RequireEqualReplicas() {
	l.t.Helper()
	ctx, cancel := context.WithTimeout(l.t.Context(), devtest.Timeout)
	defer cancel()
	require.Empty(l.t, verify.CheckReplicas(ctx, routing.MustParseMap(l.client.Map()), transport.Dialer{
		TLS: l.region.Credentials.ClientConfig,
	}))
}
