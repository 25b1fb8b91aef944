package floods

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

// methodFlood makes the calls of one method that read or write the most for their size.
type methodFlood struct {
	method string
	// expectedResult is successName, or the reason of a rejection that follows the costly work.
	expectedResult string
	call           func(ctx context.Context, number int) error
}

func listMethods(t *testing.T, service string) (names []string) {
	found, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName("cellindex.v1." + service))
	require.NoError(t, err)
	methods := found.(protoreflect.ServiceDescriptor).Methods()
	for i := range methods.Len() {
		names = append(names, string(methods.Get(i).Name()))
	}
	return names
}

func newFlood[M pb.RequestBody](s *floodedState, newRequest func(number int) M) methodFlood {
	var message M
	return methodFlood{message.Envelope().Method(), successName, func(ctx context.Context, number int) error {
		_, err := s.client.Do(ctx, newRequest(number).Envelope())
		return err
	}}
}

func (f methodFlood) expect(reason pb.Error_Reason) methodFlood {
	f.expectedResult = reason.String()
	return f
}

// listFloods puts the floods that use up a part of the state after those that need it.
func (s *floodedState) listFloods() (floods []methodFlood) {
	for _, list := range []func() []methodFlood{
		s.listObjectReads, s.listBucketReads, s.listBulkFloods, s.listObjectWrites, s.listUploadWrites,
		s.listGarbageFloods, s.listBucketWrites,
	} {
		floods = append(floods, list()...)
	}
	return floods
}

func (s *floodedState) listObjectReads() []methodFlood {
	return []methodFlood{
		newFlood(s, func(number int) *pb.GetObjectRequest {
			request := &pb.GetObjectRequest{Account: account, Bucket: fullBucket, Key: largeKey, Range: &pb.ByteRange{}}
			if number%2 == 0 {
				request.Range, request.PartNumber = nil, int32(sizes.partCount)
			}
			return request
		}),
		newFlood(s, func(number int) *pb.GetObjectTaggingRequest {
			return &pb.GetObjectTaggingRequest{
				Account: account, Bucket: fullBucket, Key: formatKey(number % sizes.objectCount),
			}
		}),
		newFlood(s, func(number int) *pb.ListObjectsRequest {
			return &pb.ListObjectsRequest{Account: account, Bucket: fullBucket, IncludeDetails: true}
		}),
		newFlood(s, func(int) *pb.ListObjectVersionsRequest {
			return &pb.ListObjectVersionsRequest{
				Account: account, Bucket: fullBucket, Prefix: "0001/", IncludeDetails: true,
			}
		}),
		newFlood(s, func(int) *pb.ListMultipartUploadsRequest {
			return &pb.ListMultipartUploadsRequest{Account: account, Bucket: uploadsBucket}
		}),
		newFlood(s, func(int) *pb.ListPartsRequest {
			return &pb.ListPartsRequest{
				Account: account, Bucket: fullBucket, Key: sparseUploadKey, UploadId: s.uploadIDs[0],
			}
		}),
		newFlood(s, func(int) *pb.ReadChangesRequest {
			return &pb.ReadChangesRequest{Account: account, Bucket: fullBucket, Keys: &pb.KeyRange{Start: largeKey}}
		}),
		newFlood(s, func(int) *pb.ResolveLocationRequest {
			return &pb.ResolveLocationRequest{
				Account: account, Bucket: fullBucket, BucketId: s.bucketID, Key: historyKey, Location: newLocation(),
				WriteDeadline: 1,
			}
		}),
	}
}

func (s *floodedState) listBucketReads() []methodFlood {
	return []methodFlood{
		newFlood(s, func(int) *pb.GetBucketRequest {
			return &pb.GetBucketRequest{Account: account, Bucket: fullBucket}
		}),
		newFlood(s, func(int) *pb.GetBucketUsageRequest {
			return &pb.GetBucketUsageRequest{Account: account, Bucket: fullBucket}
		}),
		newFlood(s, func(int) *pb.GetObjectLockConfigurationRequest {
			return &pb.GetObjectLockConfigurationRequest{Account: account, Bucket: fullBucket}
		}),
		newFlood(s, func(int) *pb.GetBucketConfigurationRequest {
			return &pb.GetBucketConfigurationRequest{Account: account, Bucket: fullBucket, Name: documentName}
		}),
		newFlood(s, func(int) *pb.GetBucketStandbyRequest {
			return &pb.GetBucketStandbyRequest{Account: account, Bucket: fullBucket}
		}),
		newFlood(s, func(int) *pb.ListBucketsRequest { return &pb.ListBucketsRequest{Account: account} }),
		newFlood(s, func(int) *pb.ScanBucketsRequest { return &pb.ScanBucketsRequest{} }),
	}
}

func (s *floodedState) listObjectWrites() []methodFlood {
	return []methodFlood{
		newFlood(s, func(number int) *pb.PutObjectRequest { return newLargestPut(number % sizes.objectCount) }),
		newFlood(s, func(int) *pb.PutObjectTaggingRequest {
			return &pb.PutObjectTaggingRequest{Account: account, Bucket: fullBucket, Key: largeKey, Tags: newTags()}
		}),
		newFlood(s, func(int) *pb.PutFrontEndAttributesRequest {
			return &pb.PutFrontEndAttributesRequest{
				Account: account, Bucket: fullBucket, Key: largeKey, FrontEndAttributes: newRandomBytes(4096),
			}
		}),
		newFlood(s, func(number int) *pb.PutObjectLegalHoldRequest {
			return &pb.PutObjectLegalHoldRequest{
				Account: account, Bucket: fullBucket, Key: largeKey, Enabled: number%2 == 0,
			}
		}),
		newFlood(s, func(int) *pb.PutObjectRetentionRequest {
			return &pb.PutObjectRetentionRequest{
				Account: account, Bucket: fullBucket, Key: largeKey, Mode: pb.ObjectRetention_GOVERNANCE,
				RetainUntilMs: time.Now().Add(time.Hour).UnixMilli(), BypassGovernance: true,
			}
		}),
		newFlood(s, func(int) *pb.UpdateObjectLocationRequest {
			return &pb.UpdateObjectLocationRequest{
				Account: account, Bucket: fullBucket, Key: largeKey, VersionId: s.large.VersionId,
				ExpectedLocation: newLocation(), Location: newLocation(),
			}
		}).expect(pb.Error_PRECONDITION_FAILED),
		newFlood(s, func(number int) *pb.PutVersionRequest {
			// A superseded call, a repetition, and a new version of the long history.
			versions := []*pb.ObjectVersion{
				{Key: largeKey, VersionId: s.large.VersionId, WriteId: s.large.WriteId - 1, Location: newLocation()},
				s.history,
				{Key: historyKey, VersionId: rand.Text(), Location: newLocation()},
			}
			return &pb.PutVersionRequest{
				Account: account, Bucket: fullBucket, Version: versions[number%len(versions)],
				AcceptFreedLocations: true,
			}
		}),
		newFlood(s, func(number int) *pb.DeleteObjectRequest {
			return &pb.DeleteObjectRequest{
				Account: account, Bucket: fullBucket, Key: formatKey(number % sizes.objectCount),
			}
		}),
		newFlood(s, func(int) *pb.DeleteObjectsRequest {
			return &pb.DeleteObjectsRequest{Account: account, Bucket: fullBucket, Objects: listDeletedObjects()}
		}),
	}
}

var listDeletedObjects = sync.OnceValue(func() (objects []*pb.ObjectIdentifier) {
	for i := range min(sizes.objectCount, 1000) {
		objects = append(objects, &pb.ObjectIdentifier{Key: formatKey(i)})
	}
	return objects
})

func (s *floodedState) listUploadWrites() []methodFlood {
	return []methodFlood{
		newFlood(s, func(number int) *pb.CreateMultipartUploadRequest {
			return &pb.CreateMultipartUploadRequest{
				Account: account, Bucket: fullBucket, Key: formatKey(number), Tags: newTags(),
				FrontEndAttributes: newRandomBytes(4096),
			}
		}),
		newFlood(s, func(number int) *pb.UploadPartRequest { return newPartUpload(s.uploadIDs[0], number) }),
		newFlood(s, func(number int) *pb.CompleteMultipartUploadRequest {
			return &pb.CompleteMultipartUploadRequest{
				Account: account, Bucket: fullBucket, Key: sparseUploadKey,
				UploadId: s.uploadIDs[1+number%(len(s.uploadIDs)-1)],
				Parts:    []*pb.CompletedPart{{PartNumber: 1, Etag: partETag}},
			}
		}),
		newFlood(s, func(int) *pb.AbortMultipartUploadRequest {
			return &pb.AbortMultipartUploadRequest{
				Account: account, Bucket: fullBucket, Key: sparseUploadKey, UploadId: s.uploadIDs[0],
			}
		}).expect(pb.Error_NO_SUCH_UPLOAD),
	}
}

func (s *floodedState) listGarbageFloods() []methodFlood {
	var mutex sync.Mutex
	var cursor []byte
	return []methodFlood{
		{"FetchGarbage", successName, func(ctx context.Context, _ int) error {
			mutex.Lock()
			request := &pb.FetchGarbageRequest{Cursor: cursor}
			mutex.Unlock()
			page, err := s.client.FetchGarbage(ctx, request)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				cursor = page.NextCursor
				for _, record := range page.Records {
					s.recordIDs = append(s.recordIDs, record.RecordId)
				}
			}
			if err == nil && len(s.recordIDs) == 0 {
				return pb.NewError(pb.Error_NO_SUCH_KEY, "no page has had a record yet")
			}
			return err
		}},
		// Each call rewrites a chunk for one record.
		newFlood(s, func(number int) *pb.AcknowledgeGarbageRequest {
			return &pb.AcknowledgeGarbageRequest{RecordIds: [][]byte{s.recordIDs[number*257%len(s.recordIDs)]}}
		}),
		newFlood(s, func(number int) *pb.HoldGarbageRequest {
			return &pb.HoldGarbageRequest{
				Account: account, Bucket: fullBucket, Key: formatKey(number), Standby: "standby",
			}
		}),
	}
}

func (s *floodedState) listBucketWrites() []methodFlood {
	changeDocument := func(int) *pb.PutBucketConfigurationRequest {
		value := []byte(rand.Text())
		return &pb.PutBucketConfigurationRequest{Account: account, Bucket: uploadsBucket, Name: "small", Value: value}
	}
	creation := newFlood(s, func(int) *pb.CreateBucketRequest {
		return &pb.CreateBucketRequest{Account: account, Bucket: uploadsBucket}
	}).expect(pb.Error_BUCKET_ALREADY_OWNED_BY_YOU)
	createBucket := creation.call
	creation.call = func(ctx context.Context, number int) error { // It waits for the publication of any change.
		if number%sizes.concurrency == 0 {
			return newFlood(s, changeDocument).call(ctx, number)
		}
		return createBucket(ctx, number)
	}
	readRole := sync.OnceValues(func() (*pb.GetBucketStandbyResponse, error) {
		return s.client.GetBucketStandby(context.Background(),
			&pb.GetBucketStandbyRequest{Account: account, Bucket: uploadsBucket})
	})
	return []methodFlood{
		creation,
		newFlood(s, func(int) *pb.DeleteBucketRequest {
			return &pb.DeleteBucketRequest{Account: account, Bucket: uploadsBucket}
		}).expect(pb.Error_BUCKET_NOT_EMPTY),
		newFlood(s, changeDocument),
		newFlood(s, func(number int) *pb.PutBucketVersioningRequest {
			return &pb.PutBucketVersioningRequest{Account: account, Bucket: uploadsBucket, Enabled: number%2 == 0}
		}),
		newFlood(s, func(number int) *pb.PutObjectLockConfigurationRequest {
			return &pb.PutObjectLockConfigurationRequest{
				Account: account, Bucket: fullBucket, Enabled: true,
				DefaultRetention: &pb.DefaultRetention{
					Mode: pb.ObjectRetention_GOVERNANCE, Days: int32(1 + number%100),
				},
			}
		}),
		newFlood(s, func(number int) *pb.PutBucketChangeFeedRequest {
			return &pb.PutBucketChangeFeedRequest{Account: account, Bucket: uploadsBucket, Enabled: number%2 == 0}
		}),
		{"PutBucketStandby", successName, func(ctx context.Context, number int) error {
			role, err := readRole()
			if err != nil {
				return err
			}
			request := &pb.PutBucketStandbyRequest{Account: account, Bucket: uploadsBucket, IfWriterId: 1}
			if number == 1 {
				request.IfWriterId, request.IfRevision = 0, role.Revision
			}
			request.Standby = &pb.BucketStandby{
				WriterId: 1, Source: "source", Checkpoint: fmt.Append(getCheckpoint(), number),
			}
			_, err = s.client.PutBucketStandby(ctx, request)
			return err
		}},
	}
}

// getCheckpoint returns a slice without spare capacity.
var getCheckpoint = sync.OnceValue(func() []byte { return newRandomBytes(1<<20 - 32) })

func (s *floodedState) listBulkFloods() []methodFlood {
	return []methodFlood{
		{"ExportBucket", successName, func(ctx context.Context, _ int) error {
			request := &pb.ExportBucketRequest{
				Account: account, Bucket: fullBucket, Keys: &pb.KeyRange{Start: largeKey},
			}
			hasPage := false
			err := s.client.ExportBucket(ctx, request, func(*pb.ExportBucketResponse) error {
				hasPage = true
				return nil
			})
			if hasPage {
				return nil // The export need not fit in the timeout.
			}
			return err
		}},
		{"BeginImport", pb.Error_BUCKET_NOT_EMPTY.String(), func(ctx context.Context, _ int) error {
			_, err := s.client.BeginImport(ctx, &pb.BeginImportRequest{
				Account: account, Bucket: uploadsBucket, ImportId: "import", RequestId: rand.Text(),
			})
			return err
		}},
		{"ImportBatch", pb.Error_PRECONDITION_FAILED.String(), func(ctx context.Context, _ int) error {
			response, err := s.client.ImportBatch(ctx, []*pb.ImportSegment{{
				Account: account, Bucket: fullBucket, ImportId: "import", Versioning: pb.Bucket_ENABLED,
				PartitionKey: new(padField("0001.")), Versions: []*pb.ObjectVersion{s.history},
			}})
			if err == nil && response.Results[0].Error != nil {
				return response.Results[0].Error
			}
			return err
		}},
		{"FinishImport", pb.Error_PRECONDITION_FAILED.String(), func(ctx context.Context, _ int) error {
			_, err := s.client.FinishImport(ctx, &pb.FinishImportRequest{
				Account: account, Bucket: uploadsBucket, ImportId: "import", RequestId: rand.Text(),
			})
			return err
		}},
		{"CancelImport", successName, func(ctx context.Context, _ int) error {
			_, err := s.client.CancelImport(ctx,
				&pb.CancelImportRequest{Account: account, Bucket: uploadsBucket, ImportId: "import"})
			return err
		}},
		{"RecordHandover", successName, func(ctx context.Context, number int) error {
			_, err := s.client.RecordHandover(ctx, &pb.RecordHandoverRequest{
				Account: account, Bucket: "handed-over", DemotionCount: uint64(number), HistoryIds: []uint64{0},
			})
			return err
		}},
	}
}
