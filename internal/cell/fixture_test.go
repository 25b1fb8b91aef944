package cell_test

import (
	"context"
	"crypto/rand"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/celltest"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

const (
	account, bucket = "acme", "photos"
	commitTimeout   = 5 * time.Second
)

var (
	bucketKey = routing.Key{1}
	ownedSpan = routing.SplitEvenly(2)[0]
)

type fixture struct {
	*celltest.ReplicatedCell
	t      testing.TB
	leader atomic.Pointer[cell.Leader]
}

// runInCell runs test on simulated time, in a cell that owns a versioned bucket.
func runInCell(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, 1, ownedSpan)
		f.createBucket(bucketKey)
		test(t, f)
	})
}

func startFixture(t testing.TB, id routing.CellID, spans ...routing.Span) *fixture {
	return startFixtureWithOptions(t, celltest.Options{ID: id, Spans: spans})
}

func startFixtureWithOptions(t testing.TB, options celltest.Options) *fixture {
	f := &fixture{t: t}
	options.Lead = func(_ context.Context, _ *replicatest.Node, leader *cell.Leader) { f.leader.Store(leader) }
	f.ReplicatedCell = celltest.Start(t, options)
	f.WaitUntil("the leader's tasks run", func() bool { return f.leader.Load() != nil })
	return f
}

func (f *fixture) createBucket(key routing.Key) {
	f.requireSuccess(f.newCall(key, (&cellindexv1.CreateBucketRequest{Account: account, Bucket: bucket}).Envelope()))
	f.requireSuccess(f.newCall(
		key,
		(&cellindexv1.PutBucketVersioningRequest{Account: account, Bucket: bucket, Enabled: true}).Envelope(),
	))
}

// newCall gives a mutation an ID and a deadline, as the client library does.
func (f *fixture) newCall(key routing.Key, request *cellindexv1.Request) cell.Call {
	if request.IsMutation() {
		request.SetRequestID(rand.Text())
		request.SetCommitDeadline(int64(f.readSpanTime(key) + commitTimeout))
	}
	return cell.Call{Request: request, Key: key, GeneratedID: true, GeneratedDeadline: true}
}

func (f *fixture) newPut(key routing.Key, object string) cell.Call {
	return f.newCall(key, (&cellindexv1.PutObjectRequest{
		Account: account, Bucket: bucket, Key: object, Size: 10, Etag: "etag", Location: []byte(rand.Text()),
	}).Envelope())
}

func (f *fixture) newGet(key routing.Key, object string) cell.Call {
	return f.newCall(key, (&cellindexv1.GetObjectRequest{Account: account, Bucket: bucket, Key: object}).Envelope())
}

func (f *fixture) readSpanTime(key routing.Key) time.Duration {
	return f.Do(f.newGet(key, "absent")).SpanTime
}

func (f *fixture) countVersions() int {
	list := f.newCall(bucketKey, (&cellindexv1.ListObjectVersionsRequest{Account: account, Bucket: bucket}).Envelope())
	return len(f.requireSuccess(list).GetListObjectVersions().Versions)
}

func (f *fixture) requireSuccess(call cell.Call) *cellindexv1.Response {
	f.t.Helper()
	result := f.Do(call)
	require.Nil(f.t, result.Error)
	return result.Response
}

func (f *fixture) requireFailure(call cell.Call, expected cellindexv1.Error_Reason) {
	f.t.Helper()
	actual := f.Do(call).Error
	require.Equal(f.t, expected, actual.GetReason(), "error: %v", actual)
}

// powerCycle crashes and restarts every replica.
func (f *fixture) powerCycle(downtime time.Duration) {
	for _, node := range f.Nodes() {
		node.Crash()
	}
	time.Sleep(downtime)
	for _, node := range f.Nodes() {
		node.Restart()
	}
	f.WaitForLeader()
	synctest.Wait()
}
