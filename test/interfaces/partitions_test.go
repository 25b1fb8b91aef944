package interfaces

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

var partitionedKeys = []string{"a", "d/1", "d/2/x", "d/3", "d/4", "e", "y/1", "z"}

// listPages returns the entries of all pages of ListObjects, ListObjectVersions and ListMultipartUploads.
func (call caller) listPages(t *testing.T, bucket, prefix, delimiter string, pageSize int32) (entries [3][]string) {
	objects := &cellindexv1.ListObjectsRequest{
		Account: account, Bucket: bucket, Prefix: prefix, Delimiter: delimiter, MaxKeys: &pageSize,
	}
	for isTruncated := true; isTruncated; {
		page := call.executeRequest(t, objects).GetListObjects()
		require.Empty(t, page.NextPartitionKey)
		entries[0] = appendPage(t, entries[0], page.Objects, page.CommonPrefixes, page.IsTruncated)
		objects.ContinuationToken, isTruncated = page.NextContinuationToken, page.IsTruncated
	}
	versions := &cellindexv1.ListObjectVersionsRequest{
		Account: account, Bucket: bucket, Prefix: prefix, Delimiter: delimiter, MaxKeys: &pageSize,
	}
	for isTruncated := true; isTruncated; {
		page := call.executeRequest(t, versions).GetListObjectVersions()
		entries[1] = appendPage(t, entries[1], page.Versions, page.CommonPrefixes, page.IsTruncated)
		versions.KeyMarker, versions.VersionIdMarker = page.NextKeyMarker, page.NextVersionIdMarker
		isTruncated = page.IsTruncated
	}
	uploads := &cellindexv1.ListMultipartUploadsRequest{
		Account: account, Bucket: bucket, Prefix: prefix, Delimiter: delimiter, MaxUploads: &pageSize,
	}
	for isTruncated := true; isTruncated; {
		page := call.executeRequest(t, uploads).GetListMultipartUploads()
		entries[2] = appendPage(t, entries[2], page.Uploads, page.CommonPrefixes, page.IsTruncated)
		uploads.KeyMarker, uploads.UploadIdMarker = page.NextKeyMarker, page.NextUploadIdMarker
		isTruncated = page.IsTruncated
	}
	return entries
}

func appendPage[Entry interface{ GetKey() string }](
	t *testing.T, listed []string, entries []Entry, commonPrefixes []string, isTruncated bool,
) []string {
	page := commonPrefixes
	for _, entry := range entries {
		page = append(page, entry.GetKey())
	}
	require.True(t, len(page) > 0 || !isTruncated, "a truncated page is empty")
	slices.Sort(page)
	return append(listed, page...)
}

func TestSplitBucketGivesTheSameAnswersThroughEachInterface(t *testing.T) {
	t.Parallel()
	layout := devcluster.Layout{CellCount: 3, GarbageGracePeriod: time.Nanosecond}
	started := devtest.Start(t, devcluster.Config{Layout: layout})
	started.RequireCLI("automation", "splits", "off")
	// This client's map and routes precede the splits.
	staleClient := started.NewClient()
	setUp := newClientCaller(staleClient)
	for _, bucket := range []string{"whole", "split"} {
		setUp.executeRequest(t, &cellindexv1.CreateBucketRequest{Account: account, Bucket: bucket})
		for _, key := range partitionedKeys {
			upload := &cellindexv1.CreateMultipartUploadRequest{Account: account, Bucket: bucket, Key: key}
			setUp.executeRequest(t, upload)
		}
	}
	for _, boundary := range []string{"b", "c", "cc", "d/2", "d/4", "f", "g"} {
		started.RequireCLI("bucket", "split", account+"/split", "--at", boundary)
	}

	for name, call := range map[string]caller{
		"stale-client": setUp,
		"new-client":   newClientCaller(started.NewClient()),
		"node-grpc":    newGRPCCaller(t, started.Nodes[0].Address),
		"router-grpc":  newGRPCCaller(t, started.Router.Address),
		"json":         newJSONCaller(t, started.Router.HTTPURL),
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, describeAnswers(t, call, "whole"), describeAnswers(t, call, "split"))
			listed := call.executeRequest(t, &cellindexv1.ListBucketsRequest{Account: account})
			require.Len(t, listed.GetListBuckets().Buckets, 2)
		})
	}

	collector := started.NewClient()
	require.Eventually(t, func() bool {
		for _, span := range collector.ListSpans() {
			collectGarbage(t, newClientCaller(collector), span)
		}
		usage := setUp.executeRequest(t, &cellindexv1.GetBucketUsageRequest{Account: account, Bucket: "split"})
		return usage.GetGetBucketUsage().GarbageRecordCount == 0
	}, devtest.Timeout, 100*time.Millisecond)
}

// describeAnswers writes partitionedKeys, lists them, and deletes them.
func describeAnswers(t *testing.T, call caller, bucket string) (answers []string) {
	deletion := &cellindexv1.DeleteObjectsRequest{Account: account, Bucket: bucket}
	for i, key := range slices.Backward(partitionedKeys) {
		location := fmt.Append(nil, t.Name(), bucket, key)
		call.executeRequest(t, &cellindexv1.PutObjectRequest{
			Account: account, Bucket: bucket, Key: key, Size: int64(i), Etag: "e", Location: location,
		})
		deletion.Objects = append(deletion.Objects,
			&cellindexv1.ObjectIdentifier{Key: key, IfMatch: "other"}, &cellindexv1.ObjectIdentifier{Key: key})
	}
	for _, prefix := range []string{"", "d/", "x"} {
		for _, delimiter := range []string{"", "/"} {
			for _, pageSize := range []int32{1, 1000} {
				answers = append(answers, fmt.Sprint(call.listPages(t, bucket, prefix, delimiter, pageSize)))
			}
		}
	}
	for _, result := range call.executeRequest(t, deletion).GetDeleteObjects().Results {
		answers = append(answers, fmt.Sprint(result.Key, result.Error.GetReason()))
	}
	usage := call.executeRequest(t, &cellindexv1.GetBucketUsageRequest{Account: account, Bucket: bucket})
	require.NotZero(t, usage.GetGetBucketUsage().GarbageBytes)
	return append(answers, usage.String(), fmt.Sprint(call.listPages(t, bucket, "", "", 1000)))
}

func collectGarbage(t *testing.T, call caller, span *cellindexv1.Span) {
	for fetch := (&cellindexv1.FetchGarbageRequest{Span: span}); ; {
		page := call.executeRequest(t, fetch).GetFetchGarbage()
		var recordIDs [][]byte
		for _, record := range page.Records {
			recordIDs = append(recordIDs, record.RecordId)
		}
		for len(recordIDs) > 0 {
			acknowledged := call.executeRequest(t, &cellindexv1.AcknowledgeGarbageRequest{RecordIds: recordIDs})
			recordIDs = recordIDs[acknowledged.GetAcknowledgeGarbage().ProcessedCount:]
		}
		if fetch.Cursor = page.NextCursor; len(fetch.Cursor) == 0 {
			return
		}
	}
}

// BenchmarkFirstPageBehindEmptyPartitions lists a bucket whose only object follows 100 boundaries.
func BenchmarkFirstPageBehindEmptyPartitions(b *testing.B) {
	r := startRegion(b)
	r.RequireCLI("automation", "splits", "off")
	r.executeRequest(&cellindexv1.CreateBucketRequest{Account: account, Bucket: "split"})
	r.executeRequest(newPut("split", "z"))
	for i := range 100 {
		r.RequireCLI("bucket", "split", account+"/split", "--at", fmt.Sprintf("%03d", i))
	}
	listing := callScenario{
		buildRequest: func(int) request { return &cellindexv1.ListObjectsRequest{Account: account, Bucket: "split"} },
		isCorrect:    func(actual response, _ error) bool { return len(actual.GetListObjects().GetObjects()) == 1 },
	}
	r.measureLatency(b, listing, newClientCaller(r.NewClient()))
}
