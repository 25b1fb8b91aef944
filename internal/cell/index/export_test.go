package index

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
