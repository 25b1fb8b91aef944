package cell_test

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/kv/kvtest"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/celltest"
	"github.com/vokara/cellindex/internal/cell/dedup"
)

// encodeRetainedResults returns the pages that resultCount writes with routing key key leave.
func encodeRetainedResults(t *testing.T, key routing.Key, resultCount int) (pages kv.Batch) {
	results, err := dedup.Load(kvtest.NewStore(), 0)
	require.NoError(t, err)
	request := (&cellindexv1.PutObjectRequest{}).Envelope()
	result := dedup.Result{Response: (&cellindexv1.PutObjectResponse{}).Envelope()}
	retention := dedup.Retention{ExpiryTime: 9 * time.Minute}
	for i := range resultCount {
		request.SetRequestID(strconv.Itoa(i))
		require.NoError(t, results.Add(dedup.Identify(key, request), result, retention))
	}
	results.Flush(&pages)
	return pages
}

func TestAnotherAccountCannotShortenTheRetryWindow(t *testing.T) {
	t.Parallel()
	pages := encodeRetainedResults(t, routing.Key{9}, 1_100_000)
	synctest.Test(t, func(t *testing.T) {
		options := celltest.Options{ID: 1, Spans: []routing.Span{ownedSpan}, ExtraEffects: pages}
		f := &fixture{ReplicatedCell: celltest.Start(t, options), t: t}
		f.createBucket(bucketKey)
		put := f.newPut(bucketKey, "a")
		put.GeneratedID = false
		f.requireSuccess(put)
		time.Sleep(time.Minute)
		put.Request.SetCommitDeadline(int64(f.readSpanTime(bucketKey) + commitTimeout))
		f.requireSuccess(put)
		require.Equal(t, 1, f.countVersions())
	})
}
