package index

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

func newDocument(name, value string) *pb.PutBucketConfigurationRequest {
	return &pb.PutBucketConfigurationRequest{Name: name, Value: []byte(value)}
}

func (f *fixture) putDocument(name, value string) (revision uint64) {
	return f.executeRequest(newDocument(name, value)).GetPutBucketConfiguration().Revision
}

func (f *fixture) getDocument(name string) (value string, revision uint64) {
	response := f.executeRequest(&pb.GetBucketConfigurationRequest{Name: name}).GetGetBucketConfiguration()
	return string(response.Value), response.Revision
}

func (f *fixture) requireDocument(name, expectedValue string, expectedRevision uint64) {
	value, revision := f.getDocument(name)
	require.Equal(f.t, []any{expectedValue, expectedRevision}, []any{value, revision})
}

func TestDocumentsAreWrittenConditionally(t *testing.T) {
	f, request := newFixture(t), newDocument("policy", "A")
	f.enableVersioning()
	f.requireDocument("policy", "", 0)
	request.IfRevision = new(uint64(0))
	first := f.executeRequest(request).GetPutBucketConfiguration().Revision
	f.requireRejection(pb.Error_PRECONDITION_FAILED, request)
	second := f.putDocument("cors", "B")
	require.Greater(t, second, first)
	request.Value, request.IfRevision = nil, &first
	f.requireRejection(pb.Error_PRECONDITION_FAILED, request)
	f.requireDocument("policy", "A", second)

	request.IfRevision = &second
	third := f.executeRequest(request).GetPutBucketConfiguration().Revision
	f.requireDocument("policy", "", third)
	f.requireDocument("cors", "B", third)
	require.Zero(t, f.putDocument("cors", ""))
}

func TestDocumentsHaveLimits(t *testing.T) {
	f := newFixture(t)
	for i := range maxDocumentCount {
		f.putDocument(fmt.Sprint(i), strings.Repeat("v", maxTotalDocumentSize/maxDocumentCount-1))
	}
	_, revision := f.getDocument("0")
	for _, request := range []pb.RequestBody{
		newDocument("further", "v"), newDocument("0", strings.Repeat("v", maxTotalDocumentSize/2)),
		newDocument("", "v"), newDocument("Policy", "v"), newDocument(strings.Repeat("n", 65), "v"),
	} {
		f.requireRejection(pb.Error_INVALID_ARGUMENT, request)
	}
	f.requireDocument("further", "", revision)
	newFixtureAt(t, peerpb.ProtocolV4).requireRejection(pb.Error_NOT_IMPLEMENTED, newDocument("policy", "A"))

	unsorted := []*pb.BucketDocument{{Name: "b", Value: []byte("B")}, {Name: "a", Value: []byte("A")}}
	require.ErrorContains(t, ValidateConfiguration(&pb.BucketConfiguration{Documents: unsorted}, 0),
		`configuration.documents[1].name is "a"`)
}

func TestDocumentsFollowTheirBucketUnderNewRevisions(t *testing.T) {
	f := newFixture(t)
	original := f.putDocument("policy", "A")
	earlier := f.copyState()
	export, err := OpenExport(f.store, f.getBucketScope().Span.ClipToBucket(testBucketKey), testAccount, testBucket)
	require.NoError(t, err)
	requireNewRevision := func() {
		value, revision := f.getDocument("policy")
		require.Equal(t, "A", value)
		require.Greater(t, revision, original)
		original = revision
	}
	f.executeRequest(&pb.DeleteBucketRequest{})
	f.executeRequest(&pb.CreateBucketRequest{})
	f.requireDocument("policy", "", 0)
	f.restoreWithSettings(earlier)
	requireNewRevision()

	f.executeRequest(&pb.DeleteBucketRequest{})
	segment := newLastSegment(0)
	segment.Configuration = ExtractFurtherSettings(export.NewPage().Configuration)
	require.NoError(t, f.importSegment(segment))
	f.moveToNewStore()
	requireNewRevision()
}

func TestEveryReplyHasTheRevisionInEveryPartition(t *testing.T) {
	f := newSplitFixture(t)
	f.putKeys("a", "z")
	requireRevision := func(expected uint64) {
		for _, key := range []string{"a", "z"} {
			get := &pb.GetObjectRequest{Key: key, IncludeConfigurationRevision: true}
			require.Equal(t, expected, f.executeRequest(get).GetGetObject().ConfigurationRevision)
			require.Equal(t, expected,
				f.executeRequest(&pb.GetBucketRequest{Key: key}).GetGetBucket().ConfigurationRevision)
			document := &pb.GetBucketConfigurationRequest{Name: "policy", Key: key}
			require.Equal(t, expected, f.executeRequest(document).GetGetBucketConfiguration().Revision)
			uploadID := f.createUpload(key)
			part := newPart(uploadID, 1, uploadID)
			part.Key = key
			completion := newCompletion(uploadID, map[int32]string{1: uploadID})
			completion.Key = key
			for _, request := range []pb.RequestBody{
				&pb.DeleteObjectRequest{Key: key},
				&pb.DeleteObjectsRequest{Objects: []*pb.ObjectIdentifier{{Key: key}}},
				&pb.PutObjectRequest{Key: key}, &pb.PutObjectTaggingRequest{Key: key},
				&pb.PutFrontEndAttributesRequest{Key: key}, part, &pb.ListPartsRequest{Key: key, UploadId: uploadID},
				&pb.ListMultipartUploadsRequest{Prefix: key}, completion, completion,
				&pb.AbortMultipartUploadRequest{Key: key, UploadId: f.createUpload(key)},
				&pb.ListObjectsRequest{Prefix: key, IncludeConfigurationRevision: true},
				&pb.ListObjectVersionsRequest{Prefix: key},
			} {
				envelope := f.executeRequest(request).ProtoReflect()
				body := envelope.Get(envelope.WhichOneof(envelope.Descriptor().Oneofs().Get(0))).Message().Interface()
				actual := body.(interface{ GetConfigurationRevision() uint64 }).GetConfigurationRevision()
				require.Equal(t, expected, actual, "%T", request)
			}
		}
	}
	revision := f.putDocument("policy", "A")
	f.splitAt("m")
	requireRevision(revision)
	revision = f.putDocument("policy", "B")
	requireRevision(revision)
	f.mergeAll()
	requireRevision(revision)
	f.requireDocument("policy", "B", revision)
}

func TestExpiryFailsAfterAnyChangeSinceItsListing(t *testing.T) {
	for name, change := range map[string]func(f *fixture, latestID string){
		"none":      nil,
		"rules":     func(f *fixture, _ string) { f.putDocument("lifecycle", "B") },
		"promotion": func(f *fixture, latestID string) { f.deleteObject("k", latestID) },
		"tags": func(f *fixture, _ string) {
			f.executeRequest(&pb.PutObjectTaggingRequest{Key: "k", VersionId: nullVersionID, Tags: buildTags(1)})
		},
	} {
		for _, isBatch := range []bool{false, true} {
			f := newFixture(t)
			f.putObject("k", "A")
			f.enableVersioning()
			latestID, revision := f.putObject("k", "B"), f.putDocument("lifecycle", "A")
			if change != nil {
				change(f, latestID)
			}
			var err error
			if isBatch {
				entry := &pb.ObjectIdentifier{
					Key: "k", VersionId: "null", IfMatchTags: &pb.TagList{}, IfNoncurrent: true,
				}
				batch := &pb.DeleteObjectsRequest{
					Objects: []*pb.ObjectIdentifier{entry}, IfConfigurationRevision: &revision,
				}
				err = f.executeRequest(batch).GetDeleteObjects().Results[0].Error
			} else {
				_, err = f.tryRequest(&pb.DeleteObjectRequest{
					Key: "k", VersionId: "null", IfMatchTags: &pb.TagList{}, IfNoncurrent: true,
					IfConfigurationRevision: &revision,
				})
			}
			if change == nil {
				require.Equal(t, []string{"A"}, f.listGarbageLocations())
			} else {
				require.ErrorIs(t, err, pb.Error_PRECONDITION_FAILED, name)
				f.getObject("k", nullVersionID)
			}
		}
	}
}

func TestWriteIDTellsANullMarkerFromItsReplacement(t *testing.T) {
	f := newFixture(t)
	f.suspendVersioning()
	addMarker := func() *pb.DeleteObjectRequest {
		f.deleteObject("k", "")
		marker := f.executeRequest(&pb.ListObjectVersionsRequest{}).GetListObjectVersions().Versions[0]
		return &pb.DeleteObjectRequest{Key: "k", VersionId: nullVersionID, IfMatchWriteId: &marker.WriteId}
	}
	removal := addMarker()
	f.putObject("k", "A")
	f.requireRejection(pb.Error_PRECONDITION_FAILED, removal)
	require.True(t, f.executeRequest(addMarker()).GetDeleteObject().DeleteMarker)
	require.Empty(t, f.exportVersions())
}

func TestFrontEndAttributesAreUpdatedConditionally(t *testing.T) {
	f, put := newFixture(t), newPut("k", "A")
	put.FrontEndAttributes, put.Tags = []byte("pending"), buildTags(maxTagCount)
	writeID := f.executeRequest(put).GetPutObject().WriteId
	update := &pb.PutFrontEndAttributesRequest{
		Key: "k", FrontEndAttributes: []byte("done"), IfMatchAttributes: []byte{},
	}
	f.requireRejection(pb.Error_PRECONDITION_FAILED, update)
	update.IfMatchAttributes, update.IfMatchWriteId = put.FrontEndAttributes, new(writeID+1)
	f.requireRejection(pb.Error_PRECONDITION_FAILED, update)
	update.IfMatchWriteId = &writeID
	expected := f.getObject("k", "")
	f.executeRequest(update)
	expected.FrontEndAttributes = update.FrontEndAttributes
	requireEqualMessages(t, expected, f.getObject("k", ""))

	imported := newEmptyFixture(t)
	require.NoError(t, imported.importSegment(newLastSegment(0, f.exportVersions()...)))
	requireEqualMessages(t, expected, imported.getObject("k", ""))

	creation := &pb.CreateMultipartUploadRequest{Key: "k", FrontEndAttributes: []byte("wrapped key")}
	uploadID := f.executeRequest(creation).GetCreateMultipartUpload().UploadId
	f.executeRequest(newPart(uploadID, 1, "P"))
	f.executeRequest(newCompletion(uploadID, map[int32]string{1: "P"}))
	require.Equal(t, creation.FrontEndAttributes, f.getObject("k", "").FrontEndAttributes)

	old := newFixtureAt(t, peerpb.ProtocolV4)
	old.putObject("k", "B")
	for _, request := range []pb.RequestBody{
		put, creation, &pb.PutFrontEndAttributesRequest{Key: "k", FrontEndAttributes: []byte("done")},
	} {
		old.requireRejection(pb.Error_NOT_IMPLEMENTED, request)
	}
	put.FrontEndAttributes = make([]byte, maxFrontEndAttributesSize+1)
	f.requireRejection(pb.Error_INVALID_ARGUMENT, put)
}
