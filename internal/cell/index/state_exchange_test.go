package index

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

func TestKnownIssueOverlappingChangesStarveAReadOfTheSettings(t *testing.T) {
	f := newSplitFixture(t)
	f.splitAt("m")
	changeDocument := func(value int) {
		_, err := f.callPartition(addressRequest(
			&pb.PutBucketConfigurationRequest{Name: "policy", Value: fmt.Append(nil, value)}))
		require.NoError(t, err)
	}
	const changeCount = 10
	refusalCount := 0
	changeDocument(0)
	for i := range changeCount {
		published := f.exchangeState("", nil).State
		f.exchangeState("m", published)
		changeDocument(i + 1)
		cell, scope := f.findPartition("")
		require.NoError(t, cell.evaluator.FinishPublication(cell.store, scope, published.Revision))
		if _, err := f.tryRequest(&pb.GetBucketRequest{}); errors.Is(err, pb.Error_UNAVAILABLE) {
			refusalCount++
		}
	}
	knownissue.ExpectFailure(t, "split-settings-unavailable", refusalCount == changeCount)
}

func TestKnownIssueClosedPartitionNeedsTheFirstCell(t *testing.T) {
	f := newSplitFixture(t)
	f.splitAt("m")
	cell, scope := f.findPartition("")
	require.NoError(t, cell.evaluator.CloseBucket(cell.store, scope))
	f.publishState()
	_, err := f.tryRequest(newPut("z", "A"))
	knownissue.ExpectFailure(t, "closed-partition-needs-first-cell", errors.Is(err, pb.Error_UNAVAILABLE))
}

// rowCountingStore counts the rows that its iterators pass.
type rowCountingStore struct {
	kv.Transaction
	rowCount *int
}

type rowCountingIterator struct {
	kv.Iterator
	rowCount *int
}

func (s rowCountingStore) NewIterator(bounds kv.Range) (kv.Iterator, error) {
	iterator, err := s.Transaction.NewIterator(bounds)
	return rowCountingIterator{iterator, s.rowCount}, err
}

func (i rowCountingIterator) Next() bool {
	*i.rowCount++
	return i.Iterator.Next()
}

func TestKnownIssueClosingScansAllUploadsWithinTheEvaluation(t *testing.T) {
	f := newSplitFixture(t)
	f.splitAt("m")
	const uploadCount = 4 * searchScanLimit
	for i := range uploadCount {
		f.executeRequest(&pb.CreateMultipartUploadRequest{Key: fmt.Sprint("z", i)})
	}
	first, scope := f.findPartition("")
	require.NoError(t, first.evaluator.CloseBucket(first.store, scope))
	later, scope := f.findPartition("m")
	store := rowCountingStore{later.store, new(int)}
	_, err := later.evaluator.ExchangeBucketState(store, scope, f.exchangeState("", nil).State)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "split-deletion-scans-uploads", *store.rowCount > searchScanLimit)
}
