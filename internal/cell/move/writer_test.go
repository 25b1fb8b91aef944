package move

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
)

const (
	account, bucket = "acme", "photos"
	callTimeout     = 30 * time.Second
)

// writer adds versions to one bucket, and sends each PUT a second time after the
// next one, as if its reply had been lost.
type writer struct {
	region *region
	key    routing.Key
	stop   context.CancelFunc
	result chan error

	// Only the writer's goroutine uses these until result is ready.
	cell         routing.CellID
	acknowledged []string
	longestDelay time.Duration
	// spanTime is that of the last successful call. Without it, a write takes one more commit to learn the time.
	spanTime time.Duration
	// With bindsClock, each attempt names the last clock that a reply has reported, as the Go client's do.
	bindsClock atomic.Bool
	clock      cell.ClockID
}

func (r *region) startWriter(key routing.Key) *writer {
	w := &writer{region: r, key: key, cell: 1, result: make(chan error, 1)}
	for _, request := range []*cellindexv1.Request{
		(&cellindexv1.CreateBucketRequest{Account: account, Bucket: bucket}).Envelope(),
		(&cellindexv1.PutBucketVersioningRequest{Account: account, Bucket: bucket, Enabled: true}).Envelope(),
	} {
		_, err := w.sendRequest(request)
		require.NoError(r.t, err)
	}
	var ctx context.Context
	ctx, w.stop = context.WithCancel(r.t.Context())
	go func() { w.result <- w.run(ctx) }()
	time.Sleep(time.Second)
	return w
}

func newPutRequest(key string) *cellindexv1.Request {
	return (&cellindexv1.PutObjectRequest{
		Account:  account,
		Bucket:   bucket,
		Key:      key,
		Etag:     "etag",
		Location: []byte(rand.Text()),
	}).Envelope()
}

func (w *writer) run(ctx context.Context) error {
	var previous *cellindexv1.Request
	for concurrent.Sleep(ctx, 50*time.Millisecond) {
		put := newPutRequest(rand.Text()[:1])
		response, err := w.sendRequest(put)
		if err == nil && previous != nil {
			_, err = w.sendRequest(previous)
		}
		if err != nil {
			return err
		}
		w.acknowledged, previous = append(w.acknowledged, response.GetPutObject().VersionId), put
	}
	return nil
}

// sendRequest retries and follows redirects, as the client library does.
func (w *writer) sendRequest(request *cellindexv1.Request) (*cellindexv1.Response, error) {
	if request.IsMutation() && request.RequestID() == "" {
		request.SetRequestID(rand.Text())
		if w.spanTime > 0 {
			request.SetCommitDeadline(int64(w.spanTime + callTimeout))
		}
	}
	call := cell.Call{Request: request, Key: w.key, GeneratedID: true, GeneratedDeadline: true}
	for startTime := time.Now(); ; {
		if w.bindsClock.Load() {
			call.AttemptDeadline = cell.AttemptDeadline{Clock: w.clock, Time: w.spanTime + callTimeout}
		}
		result := w.region.cells[w.cell].Do(call)
		w.clock = cmp.Or(result.Clock, w.clock)
		w.longestDelay = max(w.longestDelay, time.Since(startTime))
		switch failure := result.Error; {
		case failure == nil:
			w.spanTime = result.SpanTime
			return result.Response, nil
		case failure.Outcome == cellindexv1.Error_REJECTED || time.Since(startTime) > callTimeout:
			return nil, fmt.Errorf("%s: %w", request.Method(), failure)
		case failure.Reason == cellindexv1.Error_DEADLINE_PASSED && request.CommitDeadline() == 0:
			request.SetCommitDeadline(int64(result.SpanTime + callTimeout))
			continue
		case failure.Reason == cellindexv1.Error_WRONG_CELL:
			w.cell, call.HandoffProof = 3-w.cell, failure.Redirect.GetProof()
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// finish checks that owner holds each acknowledged write exactly once, and nothing else.
func (w *writer) finish(owner routing.CellID) {
	t := w.region.t
	t.Helper()
	time.Sleep(200 * time.Millisecond)
	w.stop()
	require.NoError(t, <-w.result)
	response, err := w.sendRequest(
		(&cellindexv1.ListObjectVersionsRequest{Account: account, Bucket: bucket}).Envelope(),
	)
	require.NoError(t, err)
	require.Equal(t, owner, w.cell)
	var actual []string
	for _, version := range response.GetListObjectVersions().Versions {
		actual = append(actual, version.VersionId)
	}
	require.ElementsMatch(t, w.acknowledged, actual)
}
