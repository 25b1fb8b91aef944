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

func TestReadOfTheSettingsUsesAPublishedStateDuringOverlappingChanges(t *testing.T) {
	f := newSplitFixture(t)
	f.splitAt("m")
	changeDocument := func(value int) {
		_, err := f.callPartition(addressRequest(
			&pb.PutBucketConfigurationRequest{Name: "policy", Value: fmt.Append(nil, value)}))
		require.NoError(t, err)
	}
	const changeCount = 10
	changeDocument(0)
	for i := range changeCount {
		published := f.exchangeState("", nil).State
		f.exchangeState("m", published)
		changeDocument(i + 1)
		cell, scope := f.findPartition("")
		require.NoError(t, cell.evaluator.FinishPublication(cell.store, scope, published.Revision))
		read := addressRequest(&pb.GetBucketConfigurationRequest{Name: "policy"})
		cell.evaluator.Flush(cell.store)
		_, err := cell.reader.Read(cell.store, scope, read)
		require.Same(t, ErrUnpublished, err)
		scope.PublishedState = published
		response, err := cell.reader.Read(cell.store, scope, read)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(i), string(response.GetGetBucketConfiguration().Value))
		require.Equal(t, published.Configuration.Revision, response.GetGetBucketConfiguration().Revision)
	}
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

func TestClosingScansNoUploadWithinTheEvaluation(t *testing.T) {
	cases := map[string]struct {
		uploadCount, keySize int
		isRefused            bool
	}{
		"few":        {4 * searchScanLimit, maxKeySize, false},
		"short keys": {maxUncheckedUploadCount + 1, 10, false},
		"long keys":  {maxUncheckedUploadCount + 1, maxKeySize, true},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newSplitFixture(t)
			f.splitAt("m")
			for _, prefix := range []string{"a", "z"} {
				for i := range c.uploadCount {
					f.executeRequest(&pb.CreateMultipartUploadRequest{
						Key: fmt.Sprintf("%s%0*d", prefix, c.keySize-1, i),
					})
				}
			}
			rowCount := new(int)
			first, scope := f.findPartition("")
			_, err := first.evaluator.Evaluate(
				rowCountingStore{first.store, rowCount}, scope, addressRequest(&pb.DeleteBucketRequest{}))
			require.ErrorIs(t, err, ErrNeedsClosing)
			require.NoError(t, first.evaluator.CloseBucket(first.store, scope))
			closed := f.exchangeState("", nil).State

			later, scope := f.findPartition("m")
			later.evaluator.Flush(later.store)
			plan, err := PlanExchange(later.store, scope, closed)
			if plan.NeedsUploadScan {
				scope.Uploads, err = CheckUploads(later.store, scope)
			}
			require.NoError(t, err)
			result, err := later.evaluator.ExchangeBucketState(rowCountingStore{later.store, rowCount}, scope, closed)
			require.NoError(t, err)
			require.Equal(t, c.isRefused, result.DeletionRefusal != "")
			require.Equal(t, !c.isRefused, result.State.IsClosed)
			require.Zero(t, *rowCount)
		})
	}
}

func TestClosingCountsAnUploadThatFollowsItsScan(t *testing.T) {
	f := newSplitFixture(t)
	f.splitAt("m")
	createUpload := func(number int) {
		f.executeRequest(&pb.CreateMultipartUploadRequest{Key: fmt.Sprintf("z%0*d", maxKeySize-1, number)})
	}
	for i := range maxUncheckedUploadCount {
		createUpload(i)
	}
	later, scope := f.findPartition("m")
	later.evaluator.Flush(later.store)
	checked, err := CheckUploads(later.store, scope)
	require.NoError(t, err)
	require.NoError(t, checked.rejection)
	createUpload(maxUncheckedUploadCount)
	first, firstScope := f.findPartition("")
	require.NoError(t, first.evaluator.CloseBucket(first.store, firstScope))
	scope.Uploads = checked
	result, err := later.evaluator.ExchangeBucketState(later.store, scope, f.exchangeState("", nil).State)
	require.NoError(t, err)
	require.False(t, result.State.IsClosed)
}
