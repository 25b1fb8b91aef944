package cell_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/celltest"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

func TestWriteThatExpiresInTheProposalQueueIsRefusedUnlessItHasAResult(t *testing.T) {
	const messageDelay = 5 * time.Millisecond
	runInCell(t, func(t *testing.T, f *fixture) {
		newPut := func(key string) cell.Call { return f.repeatWithDeadline(f.newPut(bucketKey, key), time.Minute) }
		original, expiring, unexpired := newPut("a"), newPut("b"), newPut("c")
		submit := func(call cell.Call, timeout time.Duration) <-chan cell.Result {
			call.ExpiryTime = time.Now().Add(timeout)
			return celltest.Submit(f.FindLeader(), call)
		}
		f.SetFilter(func(_, _ *replicatest.Node, _ *peerpb.RaftMessage) replicatest.DeliveryRule {
			return replicatest.DeliveryRule{Delay: messageDelay}
		})
		originalResult := submit(original, messageDelay)
		synctest.Wait()
		// These wait for the entry of original, which commits after 2*messageDelay.
		retryResult, expiredResult := submit(original, messageDelay), submit(expiring, messageDelay)
		unexpiredResult := submit(unexpired, 3*messageDelay)

		committed, repeated, refusal := <-originalResult, <-retryResult, (<-expiredResult).Error
		require.Nil(t, committed.Error)
		require.Nil(t, repeated.Error)
		require.True(t, committed.Response.EqualVT(repeated.Response))
		require.Nil(t, (<-unexpiredResult).Error)
		require.Equal(t, cellindexv1.Error_OVERLOADED, refusal.GetReason())
		require.Equal(t, cellindexv1.Error_NOT_APPLIED, refusal.GetOutcome())
		require.Equal(t, 2, f.countVersions())

		require.Nil(t, (<-submit(expiring, time.Second)).Error)
		require.Equal(t, 3, f.countVersions())
	})
}
