package floods

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

const (
	account = "flooding"
	// fullBucket has versions. uploadsBucket has only open uploads, and one object that refuses its deletion.
	fullBucket, uploadsBucket = "full", "uploads"

	maxFieldSize     = 1024
	maxDocumentSize  = 256 << 10
	minPartSize      = 5 << 20
	partETag         = "0cc175b9c0f1b6a831c399e269772661"
	documentName     = "policy"
	setupConcurrency = 64
)

// floodedState has two split buckets with a change feed and the largest documents.
type floodedState struct {
	client   *client.Client
	bucketID string
	// large has the largest key and locations. history has short ones, and is the newest of many such versions.
	large, history *cellindexv1.ObjectVersion
	// uploads are those of sparseUploadKey.
	uploadIDs []string
	recordIDs [][]byte
}

// formatKey returns a key of the largest size. Consecutive numbers are in different partitions.
func formatKey(number int) string {
	return padField(fmt.Sprintf("%04d/%d/", number%sizes.partitionCount, number))
}

func padField(prefix string) string { return prefix + strings.Repeat("x", maxFieldSize-len(prefix)) }

func newLocation() []byte { return []byte(padField(rand.Text())) }

// These keys are in the second partition.
var (
	largeKey        = padField("0001/large/")
	sparseUploadKey = padField("0001/upload/")
)

const historyKey = "0001/history"

func newTags() (tags []*cellindexv1.Tag) {
	for i := range 10 {
		tags = append(tags, &cellindexv1.Tag{Key: fmt.Sprintf("%0128d", i), Value: strings.Repeat(rand.Text(), 9)})
	}
	return tags
}

func newRandomBytes(size int) []byte {
	value := make([]byte, size)
	_, _ = rand.Read(value) // It never fails.
	return value
}

func newLargestPut(number int) *cellindexv1.PutObjectRequest {
	return &cellindexv1.PutObjectRequest{
		Account: account, Bucket: fullBucket, Key: formatKey(number), Size: 1, Etag: "etag", Location: newLocation(),
		UserMetadata: map[string]string{"name": strings.Repeat("v", 2000)}, Tags: newTags(),
		FrontEndAttributes: newRandomBytes(4096),
	}
}

func newMultipartVersion(key string, writeID int64, newPartLocation func() []byte) *cellindexv1.ObjectVersion {
	version := &cellindexv1.ObjectVersion{
		Key: key, VersionId: fmt.Sprintf("%016x", writeID), WriteId: writeID, LastModifiedMs: writeID / 1000,
		Size: int64(sizes.partCount) * minPartSize, Etag: "etag",
	}
	for i := range sizes.partCount {
		version.Parts = append(version.Parts,
			&cellindexv1.Part{PartNumber: int32(i + 1), Size: minPartSize, Location: newPartLocation()})
	}
	return version
}

// execute repeats a call of the setup that has had no effect.
func (s *floodedState) execute(ctx context.Context, body cellindexv1.RequestBody) (*cellindexv1.Response, error) {
	for {
		callContext, cancel := context.WithTimeout(ctx, client.MaxCommitTimeout)
		response, err := s.client.Do(callContext, body.Envelope())
		cancel()
		if cellindexv1.AsError(err).GetReason() != cellindexv1.Error_OVERLOADED || !concurrent.Sleep(ctx, time.Second) {
			return response, err
		}
	}
}

func (s *floodedState) requireCall(t *testing.T, body cellindexv1.RequestBody) *cellindexv1.Response {
	response, err := s.execute(t.Context(), body)
	require.NoError(t, err)
	return response
}

func (s *floodedState) requireCalls(t *testing.T, count, concurrency int, newBody func(int) cellindexv1.RequestBody) {
	require.NoError(t, concurrent.ForEach(t.Context(), concurrency, make([]struct{}, count),
		func(ctx context.Context, i int, _ struct{}) error {
			_, err := s.execute(ctx, newBody(i))
			return err
		}))
}

func createFloodedState(t *testing.T, region *devtest.Region) *floodedState {
	s := &floodedState{client: region.NewClient()}
	region.RequireCLI("automation", "splits", "off")
	for _, bucket := range []string{uploadsBucket, fullBucket} {
		s.bucketID = s.requireCall(t, &cellindexv1.CreateBucketRequest{
			Account: account, Bucket: bucket, ObjectLockEnabled: bucket == fullBucket,
		}).GetCreateBucket().BucketId
	}
	for i := 1; i < sizes.partitionCount; i++ {
		boundary := padField(fmt.Sprintf("%04d.", i))
		region.RequireCLI("bucket", "split", account+"/"+uploadsBucket, "--at", boundary, "--no-wait")
		region.RequireCLI("bucket", "split", account+"/"+fullBucket, "--at", boundary)
		require.NoError(t, region.WaitForOperations(t.Context()))
	}
	for _, bucket := range []string{uploadsBucket, fullBucket} {
		s.requireCall(t, &cellindexv1.PutBucketChangeFeedRequest{Account: account, Bucket: bucket, Enabled: true})
		s.requireCall(t, &cellindexv1.PutBucketConfigurationRequest{
			Account: account, Bucket: bucket, Name: documentName, Value: newRandomBytes(maxDocumentSize - 64),
		})
	}
	require.NoError(t, s.client.RefreshMap(t.Context()))
	s.fillUploadsBucket(t)
	s.fillFullBucket(t)
	t.Logf("the state has taken at most %d MiB", readPeakMemoryMiB(t, region))
	return s
}

func (s *floodedState) fillUploadsBucket(t *testing.T) {
	s.requireCalls(t, 2*sizes.openUploadCount, 4*setupConcurrency, func(i int) cellindexv1.RequestBody {
		key := fmt.Sprintf("%04d/%0155d", i%2, i)
		return &cellindexv1.CreateMultipartUploadRequest{Account: account, Bucket: uploadsBucket, Key: key}
	})
	s.requireCall(t, &cellindexv1.PutObjectRequest{Account: account, Bucket: uploadsBucket, Key: "last", Etag: "etag"})
}

func (s *floodedState) fillFullBucket(t *testing.T) {
	firstWriteID := time.Now().Add(-time.Hour).UnixMicro()
	putVersion := func(version *cellindexv1.ObjectVersion) cellindexv1.RequestBody {
		return &cellindexv1.PutVersionRequest{
			Account: account, Bucket: fullBucket, Version: version, AcceptFreedLocations: true,
		}
	}
	s.large = newMultipartVersion(largeKey, firstWriteID, newLocation)
	s.requireCall(t, putVersion(s.large))
	s.requireCalls(t, sizes.historyLength, 1, func(i int) cellindexv1.RequestBody {
		s.history = newMultipartVersion(historyKey, firstWriteID+int64(i)*1000, func() []byte {
			return newRandomBytes(8)
		})
		return putVersion(s.history)
	})
	s.requireCalls(t, sizes.objectCount, setupConcurrency, func(i int) cellindexv1.RequestBody {
		return newLargestPut(i)
	})
	for range sizes.sparseUploadCount {
		uploadID := s.requireCall(t, &cellindexv1.CreateMultipartUploadRequest{
			Account: account, Bucket: fullBucket, Key: sparseUploadKey,
		}).GetCreateMultipartUpload().UploadId
		s.uploadIDs = append(s.uploadIDs, uploadID)
		s.requireCalls(t, sizes.partCount, setupConcurrency,
			func(i int) cellindexv1.RequestBody { return newPartUpload(uploadID, i) })
	}

	// The first garbage record is one of the long history. The others fill whole chunks.
	s.requireCall(t, &cellindexv1.DeleteObjectRequest{
		Account: account, Bucket: fullBucket, Key: historyKey, VersionId: fmt.Sprintf("%016x", firstWriteID),
	})
	s.requireCalls(t, sizes.objectCount, 4*setupConcurrency, func(int) cellindexv1.RequestBody {
		return newPartUpload(s.uploadIDs[0], 0)
	})
}

func newPartUpload(uploadID string, number int) *cellindexv1.UploadPartRequest {
	return &cellindexv1.UploadPartRequest{
		Account: account, Bucket: fullBucket, Key: sparseUploadKey, UploadId: uploadID,
		PartNumber: int32(number%sizes.partCount + 1), Size: minPartSize, Etag: partETag, Location: newLocation(),
	}
}
