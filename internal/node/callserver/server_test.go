package callserver

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

func TestServer_AuthorizesRoleAndAccount(t *testing.T) {
	node := startTestNode(t, nil)
	limited := node.connectClient(node.newClientConfig(security.RoleFrontend, "acme"))
	_, err := limited.GetObject(t.Context(), newGet("acme"))
	require.NoError(t, err)
	_, err = limited.GetObject(t.Context(), newGet("other"))
	require.ErrorIs(t, err, cellindexv1.Error_PERMISSION_DENIED)
	_, err = limited.FetchGarbage(t.Context(), &cellindexv1.FetchGarbageRequest{})
	require.ErrorIs(t, err, cellindexv1.Error_PERMISSION_DENIED)

	_, err = node.connectClient(node.newClientConfig(security.RoleViewer)).GetObject(t.Context(), newGet("acme"))
	require.ErrorIs(t, err, cellindexv1.Error_PERMISSION_DENIED)
}

func TestServer_AuthorizesUnaryCallerBeforeForwarding(t *testing.T) {
	node := startTestNode(t, nil)
	pool := transport.NewPool(transport.Dialer{TLS: node.newClientConfig(security.RoleFrontend, "acme").GetTLS})
	defer pool.Close()
	connection, err := pool.Get(node.address)
	require.NoError(t, err)
	service := cellindexv1.NewIndexServiceClient(connection)

	response, err := service.GetObject(t.Context(), newGet("acme"))
	require.NoError(t, err)
	require.Equal(t, "2026/a.jpg", response.Object.Key)
	_, err = service.GetObject(t.Context(), newGet("other"))
	require.Equal(t, cellindexv1.Error_PERMISSION_DENIED, cellindexv1.AsError(err).GetReason())
}

func TestServer_PassesOnlyValidAndCompleteRequestsToCell(t *testing.T) {
	requests := make(chan *cellindexv1.Request, 8)
	node := startTestNode(t, func(c *cell.Call) { requests <- c.Request })
	connected := node.connectClient(node.newClientConfig(security.RoleFrontend))
	deletion := &cellindexv1.DeleteObjectRequest{
		Account: node.findAccount(1),
		Bucket:  testBucket,
		Key:     strings.Repeat("k", 2000),
	}

	_, err := connected.DeleteObject(t.Context(), deletion)
	require.ErrorIs(t, err, cellindexv1.Error_KEY_TOO_LONG)
	_, err = connected.Do(t.Context(), &cellindexv1.Request{})
	require.ErrorIs(t, err, cellindexv1.Error_INVALID_ARGUMENT)
	require.Empty(t, requests)

	deletion.Key = "k"
	_, err = connected.DeleteObject(t.Context(), deletion)
	require.NoError(t, err)
	actual := <-requests
	require.NotEmpty(t, actual.RequestID())
	require.NotZero(t, actual.CommitDeadline())
}

func TestServer_StalledCellDoesNotBlockSharedConnection(t *testing.T) {
	stalled, resume := make(chan struct{}, 1), make(chan struct{})
	node := startTestNode(t, func(*cell.Call) {
		stalled <- struct{}{}
		<-resume
	})
	connected := node.connectClient(node.newClientConfig(security.RoleFrontend))
	stalledResult := make(chan error, 1)
	connected.Start(newGet(node.findAccount(1)).Envelope(), 0, func(_ *cellindexv1.Response, err error) {
		stalledResult <- err
	})
	<-stalled

	_, err := connected.GetObject(t.Context(), newGet(node.findAccount(2)))
	close(resume)
	require.NoError(t, err)
	require.NoError(t, <-stalledResult)
	require.Zero(t, connected.Stats().Retries, "the client reconnected")
}

func TestServer_RefusesClientWithMapOfOtherRegion(t *testing.T) {
	node := startTestNode(t, func(*cell.Call) { t.Error("a call of another region reached the cell") })
	config := node.newClientConfig(security.RoleFrontend)
	config.MapCacheFile, config.CallTimeout = filepath.Join(t.TempDir(), "map"), 100*time.Millisecond
	config.Endpoints = nil // New would replace the cached map with theirs.
	cache := mapstore.Open(mapstore.Config{File: mapstore.LocalFile(config.MapCacheFile)})
	require.NoError(t, cache.Set(newTestMap(t, "region-2", node.address)))
	connected := node.connectClient(config)

	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		_, err := connected.GetObject(t.Context(), newGet(node.findAccount(1)))
		require.ErrorContains(collector, err, `belongs to region "region-1", expected "region-2"`)
	}, testTimeout, time.Millisecond)
}

// followerCell is a fakeCell that follows another replica in the given term.
type followerCell struct {
	fakeCell
	state atomic.Pointer[replica.TermState]
}

func (f *followerCell) TermState() *replica.TermState { return f.state.Load() }

func (f *followerCell) beginTerm(term uint64, leaderAddress string) {
	leader := &peerpb.Member{Address: leaderAddress}
	previous := f.state.Swap(&replica.TermState{Term: term, Leader: leader, Replaced: make(chan struct{})})
	if previous != nil {
		close(previous.Replaced)
	}
}

func TestServer_HoldsProbeUntilItKnowsAnotherLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, follower := startTestNodeOn(t, transporttest.NewNetwork(), nil), &followerCell{}
		node.server.config.FindCell = func(routing.CellID) CellReplica {
			if follower.TermState() == nil {
				return nil
			}
			return follower
		}
		stream, replies := node.openStream()
		probe := &callpb.Call{Kind: callpb.Call_PROBE, Cell: 1}
		requireReplyAfter := func(expectedDelay time.Duration) *callpb.Reply {
			startTime := time.Now()
			require.NoError(t, stream.Send(probe))
			reply := <-replies
			require.Equal(t, expectedDelay, time.Since(startTime))
			probe.KnownState = reply.Replica
			return reply
		}

		require.ErrorContains(t, requireReplyAfter(callpb.MaxProbeHoldDuration).Error, "no active replica")
		time.AfterFunc(time.Millisecond, func() { follower.beginTerm(1, "first") })
		require.Equal(t, "first", requireReplyAfter(probeCheckInterval).Replica.LeaderAddress)
		probe.KnownState = nil
		requireReplyAfter(0)
		requireReplyAfter(callpb.MaxProbeHoldDuration)

		time.AfterFunc(time.Millisecond, func() { follower.beginTerm(2, "") })
		time.AfterFunc(7*time.Millisecond, func() { follower.beginTerm(3, "second") })
		require.Equal(t, "second", requireReplyAfter(7*time.Millisecond).Replica.LeaderAddress)

		oversized := probe.CloneVT()
		oversized.HandoffProof = make([]byte, maxProbeSize)
		require.NoError(t, stream.Send(oversized))
		require.Equal(t, cellindexv1.Error_INVALID_ARGUMENT, (<-replies).Error.GetReason())

		require.NoError(t, stream.Send(probe), "a held probe must not outlast the server")
		synctest.Wait()
	})
}
