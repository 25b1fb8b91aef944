package index

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestBucketNames(t *testing.T) {
	f := newEmptyFixture(t)
	for _, name := range []string{"a1b", "logs.eu-2", "1.2.3", "1.2.3.a", strings.Repeat("a", 63)} {
		f.executeRequest(&pb.CreateBucketRequest{Bucket: name})
	}
	for _, name := range []string{
		"ab",
		"Logs",
		"a_b",
		"-ab",
		"ab.",
		"a..b",
		"192.0.2.7",
		strings.Repeat("a", 64),
		"bücket",
		"xn--logs",
		"sthree-logs",
		"amzn-s3-demo-logs",
		"logs-s3alias",
		"logs--ol-s3",
		"logs.mrap",
		"logs--x-s3",
		"logs--table-s3",
	} {
		rejection := f.getRejection(&pb.CreateBucketRequest{Bucket: name})
		require.ErrorIs(t, rejection, pb.Error_INVALID_BUCKET_NAME)
		require.ErrorContains(t, rejection, name)
	}
}

func buildTags(count int) (tags []*pb.Tag) {
	for i := range count {
		tags = append(tags, &pb.Tag{Key: fmt.Sprint("key-", i)})
	}
	return tags
}

func TestRequestsAtTheirLimitsAreValid(t *testing.T) {
	f := newFixture(t)
	for _, request := range []pb.RequestBody{
		&pb.PutObjectRequest{Key: strings.Repeat("é", 512)},
		&pb.PutObjectRequest{Key: "k", Size: 5 << 30, Etag: strings.Repeat("e", 128), Location: make([]byte, 1024)},
		&pb.PutObjectRequest{
			Key:          "k",
			UserMetadata: map[string]string{"k": strings.Repeat("v", 2047)},
			ContentType:  strings.Repeat("t", 2048),
		},
		&pb.PutObjectRequest{Key: "k", Tags: buildTags(10)},
		&pb.PutObjectRequest{
			Key: "k",
			Tags: []*pb.Tag{
				{Key: strings.Repeat("é", 128), Value: strings.Repeat("é", 256)},
				{Key: "env"},
				{Key: "Env"},
			},
		},
		&pb.ListMultipartUploadsRequest{UploadIdMarker: "ignored without key_marker"},
	} {
		f.executeRequest(request)
	}
}

func TestInvalidRequestsNameFieldValueAndLimit(t *testing.T) {
	tagged := func(tags ...*pb.Tag) pb.RequestBody { return &pb.PutObjectTaggingRequest{Key: "k", Tags: tags} }
	completed := func(numbers ...int32) pb.RequestBody {
		request := &pb.CompleteMultipartUploadRequest{Key: "k", UploadId: "u"}
		for _, number := range numbers {
			request.Parts = append(request.Parts, &pb.CompletedPart{PartNumber: number})
		}
		return request
	}
	futureCondition, futureEntry := &pb.DeleteObjectRequest{Key: "k"}, &pb.ObjectIdentifier{Key: "k"}
	futureCondition.ProtoReflect().SetUnknown([]byte{15 << 3, 1})
	futureEntry.ProtoReflect().SetUnknown([]byte{15 << 3, 1})

	for reason, requests := range map[pb.Error_Reason]map[string]pb.RequestBody{
		pb.Error_KEY_TOO_LONG: {"has 1026 bytes, expected at most 1024": newPut(strings.Repeat("é", 513), "")},
		pb.Error_ENTITY_TOO_LARGE: {
			"size is 5368709121, expected at most 5368709120": &pb.PutObjectRequest{Key: "k", Size: 5<<30 + 1},
		},
		pb.Error_METADATA_TOO_LARGE: {
			"user_metadata names and values total 2049 bytes, expected at most 2048": &pb.PutObjectRequest{
				Key:          "k",
				UserMetadata: map[string]string{"k": strings.Repeat("v", 2048)},
			},
			"system_metadata total 2049 bytes": &pb.CreateMultipartUploadRequest{
				Key:            "k",
				ContentType:    "t",
				SystemMetadata: &pb.SystemMetadata{Expires: strings.Repeat("v", 2048)},
			},
		},
		pb.Error_INVALID_TAG: {
			"tags has 11 entries, expected at most 10": tagged(buildTags(11)...),
			`tags[1] with key "env" repeats`:           tagged(&pb.Tag{Key: "env"}, &pb.Tag{Key: "env"}),
			`reserved prefix "aws:"`:                   tagged(&pb.Tag{Key: "aws:x"}),
			"key of 0 characters, expected 1 to 128":   tagged(nil),
			"key of 129 characters, expected 1 to 128": tagged(&pb.Tag{Key: strings.Repeat("k", 129)}),
			"has a value of 257 characters, expected at most 256": tagged(&pb.Tag{
				Key:   "k",
				Value: strings.Repeat("v", 257),
			}),
		},
		pb.Error_NOT_IMPLEMENTED: {
			`if_match is "a" and if_none_match is "*"`: &pb.PutObjectRequest{Key: "k", IfMatch: "a", IfNoneMatch: "*"},
			"field 15 is set":                          futureCondition,
			"objects[0].field 15 is set": &pb.DeleteObjectsRequest{
				Objects: []*pb.ObjectIdentifier{futureEntry},
			},
		},
		pb.Error_INVALID_PART_ORDER: {
			"parts[1].part_number is 2, expected a number above the preceding 7": completed(7, 2),
			"parts[1].part_number is 2, expected a number above the preceding 2": completed(2, 2),
		},
		pb.Error_INVALID_ARGUMENT: {
			`account is "a/b"`:                       &pb.GetBucketRequest{Account: "a/b"},
			"key has 0 bytes, expected 1 to 1024":    &pb.GetObjectRequest{},
			`key is "a\xff", expected valid UTF-8`:   newPut("a\xff", ""),
			`prefix is "\xf5", expected valid UTF-8`: &pb.ListObjectsRequest{Prefix: "\xf5"},
			"size is -1, expected at least 0":        &pb.PutObjectRequest{Key: "k", Size: -1},
			"location has 1025 bytes, expected 0 to 1024": &pb.PutObjectRequest{
				Key:      "k",
				Location: make([]byte, 1025),
			},
			"request_id has 129 bytes": &pb.DeleteBucketRequest{
				RequestId: strings.Repeat("r", 129),
			},
			"commit_deadline is -5":   &pb.DeleteBucketRequest{CommitDeadline: -5},
			`bucket_id is "7"`:        &pb.DeleteBucketRequest{BucketId: "7"},
			"CreateBucket assigns it": &pb.CreateBucketRequest{BucketId: "7"},
			`user_metadata has the name "x"`: &pb.PutObjectRequest{
				Key:          "k",
				UserMetadata: map[string]string{"x": "", "X": ""},
			},
			`has 129 bytes, expected at most 128`: &pb.GetObjectRequest{
				Key:       "k",
				VersionId: strings.Repeat("v", 129),
			},
			"part_number is 1 and range is set": &pb.GetObjectRequest{
				Key:        "k",
				PartNumber: 1,
				Range:      &pb.ByteRange{},
			},
			"max_keys is -1, expected at least 0": &pb.ListObjectsRequest{MaxKeys: new(int32(-1))},
			`continuation_token is "bm90IGEgdG9rZW4"`: &pb.ListObjectsRequest{
				ContinuationToken: "bm90IGEgdG9rZW4",
			},
			`continuation_token is "?"`:   &pb.ListBucketsRequest{ContinuationToken: "?"},
			"because key_marker is empty": &pb.ListObjectVersionsRequest{VersionIdMarker: "null"},
			`upload_id_marker is "u"`: &pb.ListMultipartUploadsRequest{
				KeyMarker:      "k",
				UploadIdMarker: "u",
			},
			"objects has 0 entries, expected 1 to 1000": &pb.DeleteObjectsRequest{},
			"objects has 1001 entries, expected 1 to 1000": &pb.DeleteObjectsRequest{
				Objects: make([]*pb.ObjectIdentifier, 1001),
			},
			"objects[1].key has 0 bytes": &pb.DeleteObjectsRequest{
				Objects: []*pb.ObjectIdentifier{{Key: "k"}, nil},
			},
			"part_number is 0, expected 1 to 10000":     newPart("u", 0, "A"),
			"part_number is 10001, expected 1 to 10000": newPart("u", 10_001, "A"),
			"parts has 0 entries, expected 1 to 10000":  completed(),
			"cursor has 3 bytes":                        &pb.FetchGarbageRequest{Cursor: []byte("abc")},
			"record_ids has 0 entries":                  &pb.AcknowledgeGarbageRequest{},
		},
	} {
		for expected, request := range requests {
			err := Validate(addressRequest(request))
			require.ErrorIs(t, err, reason, expected)
			require.ErrorContains(t, err, expected)
		}
	}
	require.ErrorIs(t, Validate(&pb.Request{}), pb.Error_INVALID_ARGUMENT)
}

func addUnknownField[M proto.Message](message M) M {
	message.ProtoReflect().SetUnknown([]byte{0xf8, 0x07, 1}) // This is field 127.
	return message
}

func TestUnknownFieldsOfNestedMessagesAreRejected(t *testing.T) {
	system, tags := addUnknownField(&pb.SystemMetadata{}), []*pb.Tag{addUnknownField(&pb.Tag{Key: "a"})}
	completedParts := []*pb.CompletedPart{addUnknownField(&pb.CompletedPart{PartNumber: 1})}
	parts := []*pb.Part{addUnknownField(&pb.Part{PartNumber: 1, Location: []byte("A")})}
	segment := newSegment(0)
	segment.Options = addUnknownField(&pb.ImportOptions{})
	for i, err := range []error{
		Validate(addressRequest(&pb.PutObjectRequest{Key: "k", SystemMetadata: system})),
		Validate(addressRequest(&pb.PutObjectTaggingRequest{Key: "k", Tags: tags})),
		Validate(addressRequest(&pb.CompleteMultipartUploadRequest{Key: "k", UploadId: "u", Parts: completedParts})),
		ValidateVersion(&pb.ObjectVersion{Key: "k", Parts: parts}),
		ValidateSegment(segment),
		ValidateSegment(addUnknownField(newSegment(0))),
	} {
		require.ErrorIs(t, err, pb.Error_NOT_IMPLEMENTED, "case %d", i)
	}
}
