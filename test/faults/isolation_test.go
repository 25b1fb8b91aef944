package faults

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// The lost cell shares machines with other cells, and one client with all of them.
func TestLostCellFailsOnlyItsOwnBuckets(t *testing.T) {
	t.Parallel()
	for _, mode := range failureModes {
		t.Run(mode.name, func(t *testing.T) {
			t.Parallel()
			region := devtest.Start(t, devcluster.Config{
				Layout: devcluster.Layout{NodeCount: 7, RackCount: 7, CellCount: 3},
			})
			connected := region.NewClient()
			lost := createBucket(t, connected, faultedCell, "lost")
			others := []testBucket{createBucket(t, connected, 2, "other"), createBucket(t, connected, 3, "other")}
			require.NoError(t, lost.putObject(t.Context(), "key"))

			require.NoError(t, devcluster.SignalAll(mode.signal, findVoters(region, faultedCell)...))
			for range client.DefaultMaxCallsPerCell {
				request := lost.newPutRequest("queued").Envelope()
				connected.Start(request, client.MaxCommitTimeout, func(*cellindexv1.Response, error) {})
			}
			for _, other := range others {
				require.NoError(t, other.putObject(t.Context(), "key"))
				require.NoError(t, other.getObject(t.Context(), "key"))
			}
			lost.client = region.NewClient()
			lost.requireUnavailable(t, "key")
		})
	}
}

func TestFloodingAccountIsRefusedAndItsNeighborIsNot(t *testing.T) {
	t.Parallel()
	region := devtest.Start(t, devcluster.Config{})
	connected := region.NewClient()
	flooded := createBucket(t, connected, faultedCell, "flooded")
	neighbor := createBucket(t, connected, faultedCell, "neighbor")

	flooding, stopFlood := context.WithCancelCause(t.Context())
	var neighborCalls errgroup.Group
	neighborCalls.Go(func() (err error) {
		for isLast := false; err == nil && !isLast; {
			isLast = flooding.Err() != nil
			err = neighbor.putObject(t.Context(), "key")
		}
		return err
	})
	var pending sync.WaitGroup
	// Each success starts two more calls, so the flood exceeds any capacity.
	var startCall func(keyNumber uint64)
	startCall = func(keyNumber uint64) {
		pending.Add(1)
		request := flooded.newPutRequest(fmt.Sprint(keyNumber)).Envelope()
		connected.Start(request, client.MaxCommitTimeout, func(_ *cellindexv1.Response, err error) {
			defer pending.Done()
			if err != nil {
				stopFlood(err)
			} else if flooding.Err() == nil {
				startCall(2 * keyNumber)
				startCall(2*keyNumber + 1)
			}
		})
	}
	startCall(1)
	pending.Wait()
	stopFlood(nil)

	require.ErrorIs(t, context.Cause(flooding), cellindexv1.Error_OVERLOADED)
	require.NoError(t, neighborCalls.Wait())
	require.NoError(t, flooded.putObject(t.Context(), "after-the-flood"))
}
