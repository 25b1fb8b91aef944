package index

import (
	"fmt"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/changecursor"
	"github.com/vokara/cellindex/internal/base/routing"
)

// newFeedFixture returns a bucket with a change feed. Each request has its own span time.
func newFeedFixture(t require.TestingT) *splitFixture {
	f := newSplitFixture(t)
	f.timeStep = time.Microsecond
	f.executeRequest(&pb.PutBucketChangeFeedRequest{Enabled: true})
	return f
}

// feedReader takes the part of the Go client.
type feedReader struct {
	f       *splitFixture
	request *pb.ReadChangesRequest
}

func (f *splitFixture) newBucketReader() *feedReader {
	return &feedReader{f, &pb.ReadChangesRequest{Account: testAccount, Bucket: testBucket}}
}

func (f *splitFixture) newSpanReader() *feedReader {
	return &feedReader{f, &pb.ReadChangesRequest{Span: routing.FullSpan.Proto()}}
}

// readSpan makes one call to the owner of owned.
func (r *feedReader) readSpan(owned *ownedSpan) (*pb.ReadChangesResponse, error) {
	whole, err := changecursor.ParseRequest(r.request, testBucketKey)
	require.NoError(r.f.t, err)
	span, overlaps := owned.Intersect(whole.Span)
	if !overlaps {
		return &pb.ReadChangesResponse{}, nil
	}
	request := r.request.CloneVT()
	if request.Span != nil {
		request.Span = span.Proto()
	} else {
		request.Keys = &pb.KeyRange{Start: span.StartKey, End: span.EndKey}
	}
	response, err := r.f.callPartition(request.Envelope())
	if err != nil {
		return nil, err
	}
	next, err := changecursor.Open(response.GetReadChanges().NextCursor, span)
	require.NoError(r.f.t, err)
	r.request.Cursor = whole.Cursor.Replace(next...).Encode()
	return response.GetReadChanges(), nil
}

func (r *feedReader) tryCatchUp() (changes []*pb.Change, _ error) {
	for _, owned := range r.f.spans {
		for hasMore, pageCount := true, 0; hasMore; pageCount++ {
			require.Less(r.f.t, pageCount, 10_000, "the pages make no progress")
			page, err := r.readSpan(owned)
			if err != nil {
				return changes, err
			}
			changes, hasMore = append(changes, page.Changes...), page.HasMore
		}
	}
	return changes, nil
}

func (r *feedReader) catchUp() []*pb.Change {
	changes, err := r.tryCatchUp()
	require.NoError(r.f.t, err)
	return changes
}

func (r *feedReader) requireChanges(expected string) {
	var formatted []string
	for _, change := range r.catchUp() {
		formatted = append(formatted, strings.TrimSpace(fmt.Sprint(change.Kind, " ", change.Key)))
	}
	require.Equal(r.f.t, expected, strings.Join(formatted, ", "))
}

func (r *feedReader) requireFailure(expected pb.Error_Reason) {
	_, err := r.tryCatchUp()
	require.ErrorIs(r.f.t, err, expected)
}

// exportWithCursor returns the versions of all partitions, and the concatenation of their cursors.
func (f *splitFixture) exportWithCursor() (versions []*pb.ObjectVersion, cursor []byte) {
	for _, key := range f.listStartKeys() {
		cell, scope := f.findPartition(key)
		cell.evaluator.Flush(cell.store)
		export, err := OpenExport(cell.store, scope.getPartition(), testAccount, testBucket)
		require.NoError(f.t, err)
		require.NoError(f.t, export.ScanVersions(func(version *pb.ObjectVersion) error {
			versions = append(versions, version)
			return nil
		}))
		part, err := GetChangeCursor(cell.store, scope, scope.getPartition())
		require.NoError(f.t, err)
		cursor = append(cursor, part...)
	}
	return versions, cursor
}

// planTrim returns nil if the partition with key has nothing to delete.
func (f *splitFixture) planTrim(key string, retention time.Duration, maxSize int64) *ChangeTrim {
	cell, scope := f.findPartition(key)
	cell.evaluator.Flush(cell.store)
	trim, err := PlanChangeTrim(cell.store, scope, retention, maxSize)
	require.NoError(f.t, err)
	return trim
}

func (f *splitFixture) applyTrim(trim *ChangeTrim) {
	cell := f.findSpan(trim.partition.Start()).cell
	require.NoError(f.t, cell.evaluator.ApplyChangeTrim(cell.store, trim))
}
