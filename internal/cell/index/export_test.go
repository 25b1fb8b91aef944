package index

import (
	"cmp"
	"errors"
	"io"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

func TestObjectWithTheLargestMetadataAndACompletionChecksumCanBeImported(t *testing.T) {
	f := newFixture(t)
	uploadID := f.executeRequest(&pb.CreateMultipartUploadRequest{
		Key: "k", ContentType: strings.Repeat("t", maxMetadataSize-1),
		SystemMetadata: &pb.SystemMetadata{StorageClass: "A"},
	}).GetCreateMultipartUpload().UploadId
	f.executeRequest(newPart(uploadID, 1, "A"))
	completion := newCompletion(uploadID, map[int32]string{1: "A"})
	completion.Checksum = strings.Repeat("c", maxChecksumSize)
	f.executeRequest(completion)

	exported, destination := f.exportVersions(), newEmptyFixture(t)
	require.NoError(t, destination.importSegment(newLastSegment(0, exported...)))
	require.Equal(t, completion.Checksum, destination.getObject("k", "").SystemMetadata.Checksum)
	exported[0].SystemMetadata.Checksum += "c"
	require.ErrorIs(t, ValidateVersion(exported[0]), pb.Error_METADATA_TOO_LARGE)

	update := &pb.UpdateObjectLocationRequest{Key: "k", ExpectedLocation: []byte("A"), Location: []byte("B")}
	update.StorageClass = "BB"
	f.requireRejection(pb.Error_METADATA_TOO_LARGE, update)
	update.StorageClass = "B"
	f.executeRequest(update)
}

func TestExportFailsForAVersionThatLacksAPart(t *testing.T) {
	f, locations := newFixture(t), map[int32]string{1: "A", 2: "B"}
	uploadID := f.uploadParts(locations)
	f.executeRequest(newCompletion(uploadID, locations))
	f.evaluator.Flush(f.store)
	upload, _ := parseSequence(uploadID)
	partSet{nil, f.getBucketScope().Key, "k", upload, orderedRows}.encodeKeys(2).deleteRow(f.store)
	export, err := OpenExport(f.store, routing.SingleKeySpan(f.getBucketScope().Key), testAccount, testBucket)
	require.NoError(t, err)
	require.ErrorContains(t, export.ScanVersions(func(*pb.ObjectVersion) error { return nil }), "1 parts, expected 2")
}

func TestWritesAfterALargeImportedWriteIDCanBeImported(t *testing.T) {
	f := newEmptyFixture(t)
	imported := &pb.ObjectVersion{Key: "a", WriteId: 1 << 53, BucketVersionCount: new(int64(1))}
	require.NoError(t, f.importSegment(newLastSegment(0, imported)))
	f.putObject("b", "B")
	require.NoError(t, newEmptyFixture(t).importSegment(newLastSegment(0, f.exportVersions()...)))
}

// exportFrom returns up to limit versions of request, their begun keys unless there are none, and the next position.
func (f *fixture) exportFrom(
	request *pb.ExportBucketRequest, limit int,
) (versions []*pb.ObjectVersion, begun []routing.Span, next *pb.ExportPosition) {
	export, err := OpenExport(f.store, routing.SingleKeySpan(testBucketKey), testAccount, testBucket)
	require.NoError(f.t, cmp.Or(err, ValidateExport(request), export.SelectVersions(request)))
	err = export.ScanVersions(func(exported *pb.ObjectVersion) error {
		if len(versions) == limit {
			return io.EOF
		}
		exported.BucketVersioning, exported.BucketVersionCount = 0, nil
		versions = append(versions, exported)
		return nil
	})
	require.True(f.t, err == nil || errors.Is(err, io.EOF), err)
	if keys, isEmpty := export.GetBegunKeys(); !isEmpty {
		begun = append(begun, keys)
	}
	return versions, begun, export.GetNextPosition()
}

func TestResumedExportOfARangeHasEachVersionAndBeginsEachKeyOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newEmptyFixture(t)
		require.NoError(t, f.importSegment(newLastSegment(0, drawVersions(t, true)...)))
		f.evaluator.Flush(f.store)
		all, _, _ := f.exportFrom(&pb.ExportBucketRequest{}, math.MaxInt)
		keys := &pb.KeyRange{Start: generateText(0, 2).Draw(t, "start"), End: generateText(0, 2).Draw(t, "end")}
		if keys.End <= keys.Start {
			keys.End = ""
		}
		expected := slices.DeleteFunc(all, func(v *pb.ObjectVersion) bool { return !keys.Contains(v.Key) })

		var actual []*pb.ObjectVersion
		request, coveredEnd := &pb.ExportBucketRequest{Keys: keys}, keys.Start
		for isFirst := true; isFirst || request.Position != nil; isFirst = false {
			versions, begun, next := f.exportFrom(request, rapid.IntRange(1, 3).Draw(t, "limit"))
			for _, span := range begun {
				require.Equal(t, coveredEnd, span.StartKey)
				coveredEnd = span.EndKey
			}
			for _, exported := range versions {
				isBegun := len(begun) > 0 && isInKeyRange(exported.Key, begun[0].StartKey, begun[0].EndKey)
				require.True(t, isBegun || !exported.GetIsLatest(), "%v is not in %v", exported, begun)
			}
			actual, request.Position = append(actual, versions...), next
		}
		require.Equal(t, keys.End, coveredEnd)
		requireEqualMessages(t, newSegment(0, expected...), newSegment(0, actual...))
	})
}

func TestExportDoesNotResumeInALaterBucket(t *testing.T) {
	f := newFixture(t)
	f.putKeys("a", "b")
	f.getUsage()
	_, _, next := f.exportFrom(&pb.ExportBucketRequest{}, 1)
	f.deleteObject("a", "")
	f.deleteObject("b", "")
	f.executeRequest(&pb.DeleteBucketRequest{})
	f.executeRequest(&pb.CreateBucketRequest{})
	f.getUsage()
	export, err := OpenExport(f.store, routing.SingleKeySpan(testBucketKey), testAccount, testBucket)
	require.NoError(t, err)
	require.ErrorIs(t, export.SelectVersions(&pb.ExportBucketRequest{Position: next}), pb.Error_NO_SUCH_BUCKET)
}
