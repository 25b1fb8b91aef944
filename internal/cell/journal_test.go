package cell_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/index"
)

// completeAndDeleteUpload leaves only the record of a completion.
func (f *fixture) completeAndDeleteUpload() {
	const key, etag = "key", "0123456789abcdef0123456789abcdef"
	execute := func(request cellindexv1.RequestBody) *cellindexv1.Response {
		return f.requireSuccess(f.newCall(bucketKey, request.Envelope()))
	}
	created := execute(&cellindexv1.CreateMultipartUploadRequest{Account: account, Bucket: bucket, Key: key})
	id := created.GetCreateMultipartUpload().UploadId
	execute(&cellindexv1.UploadPartRequest{
		Account: account, Bucket: bucket, Key: key, UploadId: id, PartNumber: 1, Etag: etag,
	})
	parts := []*cellindexv1.CompletedPart{{PartNumber: 1, Etag: etag}}
	version := execute(&cellindexv1.CompleteMultipartUploadRequest{
		Account: account, Bucket: bucket, Key: key, UploadId: id, Parts: parts,
	}).GetCompleteMultipartUpload().VersionId
	execute(&cellindexv1.DeleteObjectRequest{Account: account, Bucket: bucket, Key: key, VersionId: version})
}

// The deletion of a bucket deletes over 100 records of completions as a range.
func TestBucketDeletedAfterItsCopyLeavesNoKeyAtTheDestination(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		for range 101 {
			m.source.completeAndDeleteUpload()
		}
		m.copyAll()
		deletion := &cellindexv1.DeleteBucketRequest{Account: account, Bucket: bucket}
		m.source.requireSuccess(m.source.newCall(bucketKey, deletion.Envelope()))
		m.fenceSource()
		m.activateDestination(m.handOff())
		require.Equal(t, m.source.readSpan(testMove.Span), m.destination.readSpan(testMove.Span))
	})
}

func TestJournalHasAWriteThatNoMutationMade(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		m.copyAll()
		write := func(transaction kv.Transaction) error {
			for _, bounds := range index.SpanRanges(testMove.Span) {
				transaction.Set(slices.Concat(bounds.Start, []byte("extra")), []byte("value"))
			}
			transaction.DeleteRange(index.SpanRanges(routing.FullSpan)[0])
			return nil
		}
		require.NoError(t, m.source.WaitForLeader().Replica().Execute(t.Context(), write))
		m.copyAll()
		require.Equal(t, m.source.readSpan(testMove.Span), m.destination.readSpan(routing.FullSpan))
	})
}

func TestLargeEntryIsJournaledInPartsAndCopiedAsAWhole(t *testing.T) {
	const journalKeyspace, valueSize, valueCount = 0x05, 50_000, 100
	runInTransfer(t, func(t *testing.T, m *transfer) {
		m.copyAll()
		write := func(transaction kv.Transaction) error {
			for i := range byte(valueCount) {
				key := slices.Concat(index.SpanRanges(testMove.Span)[1].Start, []byte{i})
				transaction.Set(key, make([]byte, valueSize))
			}
			return nil
		}
		require.NoError(t, m.source.WaitForLeader().Replica().Execute(t.Context(), write))
		stored := m.source.WaitForLeader().Store().NewView()
		defer stored.Close()
		require.NoError(t, kv.Scan(stored, kv.PrefixRange([]byte{journalKeyspace}), func(_, part []byte) error {
			assert.Less(t, len(part), 512<<10)
			return nil
		}))

		view := m.source.leader.Load().Moves.OpenView(testMove)
		defer view.Close()
		limits := cell.CopyLimits{BatchSize: 1, TableSize: 1}
		require.NoError(t, view.CopyRound(m.progress, limits, cell.NewDigest(), func(batch cell.Batch) error {
			assert.Greater(t, len(batch.Changes), valueCount*valueSize)
			return m.receiveBatch(batch)
		}))
		require.Equal(t, m.source.readSpan(testMove.Span), m.destination.readSpan(routing.FullSpan))
	})
}
