package node

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// The survivor's log does not show whether its successor has kept or discarded the last entry.
func TestLocationStaysPendingWhileARecoveryCanCommitItsWrite(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		r.waitUntil("the cell has protocol version 4", func() bool {
			return r.findLeader(testCell).Descriptor().SupportsProtocol(peerpb.ProtocolV4)
		})
		time.Sleep(time.Second)
		bucket := r.findBucket(testCell)
		described, err := r.client.GetBucket(t.Context(),
			&cellindexv1.GetBucketRequest{Account: testAccount, Bucket: bucket})
		require.NoError(t, err)
		put := &cellindexv1.PutObjectRequest{
			Account: testAccount, Bucket: bucket, Key: "key", Size: 1, Etag: "etag", Location: []byte("uncommitted"),
			CommitDeadline: described.SpanTime + int64(5*time.Second),
		}
		resolveLocation := func() cellindexv1.ResolveLocationResponse_State {
			response, err := r.client.ResolveLocation(t.Context(), &cellindexv1.ResolveLocationRequest{
				Account: testAccount, Bucket: bucket, BucketId: described.Bucket.BucketId,
				Key: put.Key, Location: put.Location, WriteDeadline: put.CommitDeadline,
			})
			require.NoError(t, err)
			return response.State
		}
		leader := r.findMachine(r.getStatus().Cells[0].Leader)
		followers := slices.DeleteFunc([]*testMachine{r.a, r.b, r.c}, func(m *testMachine) bool { return m == leader })
		followers[0].powerOff()
		followers[1].powerOff()
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		_, err = r.client.PutObject(ctx, put)
		require.Error(t, err)
		leader.powerOff()
		followers[0].start()
		followers[1].start()
		time.Sleep(30 * time.Second)
		r.requireKeys(testCell)
		stateBeforeRecovery := resolveLocation()

		for _, follower := range followers {
			follower.powerOff()
			follower.wipeDisk()
		}
		for _, machine := range append(followers, leader) {
			machine.start()
		}
		time.Sleep(5 * time.Second)
		_, err = r.recoverCell(followers[0].name, followers[1].name)
		require.NoError(t, err)
		require.Equal(t, cellindexv1.ResolveLocationResponse_REFERENCED, resolveLocation())
		require.Equal(t, cellindexv1.ResolveLocationResponse_PENDING, stateBeforeRecovery)
	})
}
