package index

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

func (f *fixture) scanBuckets(span routing.Span, pageSize int32) (buckets []*pb.ScannedBucket) {
	for request := (&pb.ScanBucketsRequest{Span: span.Proto(), MaxBuckets: pageSize}); ; {
		page := f.executeRequest(request).GetScanBuckets()
		require.LessOrEqual(f.t, len(page.Buckets), int(pageSize))
		require.Less(f.t, len(buckets), maxPageSize, "the scan does not advance")
		if buckets, request.Cursor = append(buckets, page.Buckets...), page.NextCursor; request.Cursor == nil {
			return buckets
		}
	}
}

func TestScanReturnsEachBucketOnce(t *testing.T) {
	f, expected := newSplitFixture(t), []string{testAccount + "/" + testBucket}
	for i := range 20 {
		account, name := fmt.Sprint("account-", i%7), fmt.Sprint("bucket-", i)
		f.executeRequest(&pb.CreateBucketRequest{Account: account, Bucket: name})
		if i%4 == 0 {
			f.executeRequest(&pb.DeleteBucketRequest{Account: account, Bucket: name})
			continue
		}
		f.executeRequest(&pb.PutObjectRequest{Account: account, Bucket: name, Key: "k", Size: int64(len(name))})
		expected = append(expected, account+"/"+name)
	}
	revision := f.putDocument("lifecycle", "A")
	requireBuckets := func(buckets []*pb.ScannedBucket) {
		var actual []string
		for _, bucket := range buckets {
			actual = append(actual, bucket.Account+"/"+bucket.Name)
			if bucket.Name == testBucket {
				require.Equal(t, []any{f.bucketID, revision, len(f.spans) > 1, len(f.spans) > 1},
					[]any{bucket.BucketId, bucket.ConfigurationRevision, bucket.Usage == nil, bucket.NeedsUsageSum})
			} else {
				require.EqualValues(t, len(bucket.Name), bucket.Usage.ObjectBytes)
			}
		}
		require.ElementsMatch(t, expected, actual)
	}
	f.splitAt("g", "m")
	var spans []routing.Span
	for _, owned := range f.spans {
		spans = append(spans, owned.Span)
	}
	for _, changeOwners := range []func(){func() {}, func() { f.moveSpan(f.spans[1], f.spans[0].cell) }, f.mergeAll} {
		changeOwners()
		requireBuckets(f.scanBuckets(routing.FullSpan, 1))
		requireBuckets(f.scanBuckets(routing.FullSpan, 100))
		var buckets []*pb.ScannedBucket
		for _, span := range spans {
			buckets = append(buckets, f.scanBuckets(span, 3)...)
		}
		requireBuckets(buckets)
	}
	for _, cursor := range [][]byte{{1}, make([]byte, routing.KeySize)} {
		f.requireRejection(pb.Error_INVALID_ARGUMENT, &pb.ScanBucketsRequest{Span: spans[1].Proto(), Cursor: cursor})
	}
}

func TestListedDetailsEqualTheObjects(t *testing.T) {
	f, parts := newLockFixture(t), map[int32]string{1: "P"}
	f.executeRequest(newCompletion(f.uploadParts(parts), parts))
	f.putObject("empty", "")
	const largeCount = 300
	for i := range largeCount {
		put := newPut(fmt.Sprint("large-", i), strings.Repeat("l", maxLocationSize-4)+fmt.Sprint(i))
		put.ContentType, put.UserMetadata = "x/y", map[string]string{"a": "b"}
		put.SystemMetadata, put.Tags = &pb.SystemMetadata{Expires: "0"}, []*pb.Tag{{Key: "a"}, {Key: "b", Value: "c"}}
		put.LegalHold, put.FrontEndAttributes = true, make([]byte, maxFrontEndAttributesSize)
		f.executeRequest(put)
	}
	f.deleteObject("large-0", "")
	requireDetails := func(page []*pb.ObjectSummary) {
		require.Less(t, len(page), largeCount)
		for _, listed := range page {
			if listed.DeleteMarker {
				require.Nil(t, listed.Details)
				continue
			}
			object := f.getObject(listed.Key, listed.VersionId)
			require.NotNil(t, listed.Details)
			requireEqualMessages(t, &pb.ObjectDetails{
				Location: object.Location, PartCount: object.PartCount, Tags: object.Tags,
				ExtendedAttributes: newExtendedAttributes(nil, object.LegalHold, object.FrontEndAttributes),
			}, listed.Details)
		}
	}
	versions := &pb.ListObjectVersionsRequest{IncludeDetails: true}
	requireDetails(f.executeRequest(versions).GetListObjectVersions().Versions)
	request := &pb.ListObjectsRequest{IncludeDetails: true}
	requireDetails(f.executeRequest(request).GetListObjects().Objects)
	require.Equal(t, f.listPages(&pb.ListObjectsRequest{}), strings.ReplaceAll(f.listPages(request), " ; ", " "))
	require.Nil(t, f.executeRequest(&pb.ListObjectsRequest{}).GetListObjects().Objects[0].Details)
}

// BenchmarkScans reports the entries per second of one core, including the encoding of the response.
func BenchmarkScans(b *testing.B) {
	const entryCount = 20_000
	f := newPebbleFixture(b)
	for i := range entryCount {
		put := newPut(fmt.Sprintf("objects/2026/%09d.jpg", i), fmt.Sprintf("volume-17/%020d", i))
		put.Tags = buildTags(2)
		require.NoError(b, f.executeBatch(addressRequest(put)))
	}
	bucketKey := f.scope.Key
	for i := range entryCount {
		account, name := fmt.Sprint("account-", i/30), fmt.Sprint("bucket-", i)
		f.scope.Key = testHasher.Key(account, name)
		require.NoError(b, f.executeBatch((&pb.CreateBucketRequest{Account: account, Bucket: name}).Envelope()))
		require.NoError(b, f.executeBatch((&pb.PutObjectRequest{
			Account: account, Bucket: name, Key: "k", Size: 1,
			SystemMetadata: &pb.SystemMetadata{StorageClass: "STANDARD"},
		}).Envelope()))
	}
	f.scope.Key = bucketKey
	for name, body := range map[string]pb.RequestBody{
		"buckets": &pb.ScanBucketsRequest{}, "details": &pb.ListObjectsRequest{IncludeDetails: true},
	} {
		b.Run(name, func(b *testing.B) {
			view, request := f.pebble.NewView(), addressRequest(body)
			defer view.Close()
			b.ReportAllocs()
			for b.Loop() {
				response, err := f.reader.Read(view, f.scope, request)
				require.NoError(b, err)
				_, err = response.MarshalVT()
				require.NoError(b, err)
				RecycleResponse(response)
			}
			b.ReportMetric(float64(b.N*maxPageSize)/b.Elapsed().Seconds(), "entries/s")
		})
	}
}
