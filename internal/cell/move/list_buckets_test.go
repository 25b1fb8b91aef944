package move

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/celltest"
)

const listedAccount = "listed"

func listBuckets(t *testing.T, owner *celltest.ReplicatedCell) cell.Result {
	request := &cellindexv1.ListBucketsRequest{Account: listedAccount, Span: routing.FullSpan.Proto()}
	result := owner.Do(cell.Call{Request: request.Envelope()})
	require.Nil(t, result.Error)
	return result
}

func createListedBucket(t *testing.T, owner *celltest.ReplicatedCell, number int, deadline time.Duration) {
	request := &cellindexv1.CreateBucketRequest{
		Account:        listedAccount,
		Bucket:         fmt.Sprint("bucket-", number),
		RequestId:      rand.Text(),
		CommitDeadline: int64(deadline),
	}
	require.Nil(
		t,
		owner.Do(cell.Call{Request: request.Envelope(), Key: routing.Key{byte(number), byte(number >> 8)}}).Error,
	)
}

func TestListBucketsIncludesBucketCreatedWhileTheSpanWasInAnotherCell(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		const cachedCount, commitTimeout = 300, 20 * time.Second
		deadline := listBuckets(t, r.cells[1]).SpanTime + commitTimeout
		for number := range cachedCount {
			createListedBucket(t, r.cells[1], number, deadline)
		}
		require.Len(t, listBuckets(t, r.cells[1]).Response.GetListBuckets().Buckets, cachedCount)

		r.requireOutcome(newMove(routing.FullSpan, 1, 2), peerpb.TransferStatus_FINISHED)
		createListedBucket(t, r.cells[2], cachedCount, listBuckets(t, r.cells[2]).SpanTime+commitTimeout)
		r.requireOutcome(newMove(routing.FullSpan, 2, 3), peerpb.TransferStatus_FINISHED)
		require.Len(t, listBuckets(t, r.cells[1]).Response.GetListBuckets().Buckets, cachedCount+1)
	})
}
