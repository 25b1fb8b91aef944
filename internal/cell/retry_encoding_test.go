package cell_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/celltest"
	"github.com/vokara/cellindex/internal/cell/dedup"
	"github.com/vokara/cellindex/internal/cell/index"
)

// listEmptyMutations returns a request of each method with a request ID, by the method's name.
func listEmptyMutations() map[string]*cellindexv1.Request {
	mutations := map[string]*cellindexv1.Request{}
	fields := new(cellindexv1.Request).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		request := &cellindexv1.Request{}
		if request.ProtoReflect().Mutable(fields.Get(i)); request.IsMutation() {
			mutations[request.Method()] = request
		}
	}
	return mutations
}

// fillFields sets every field at any depth, and gives each list and map several elements.
func fillFields(message protoreflect.Message, random *rand.Rand) {
	const elementCount = 4
	for i := range message.Descriptor().Fields().Len() {
		switch field := message.Descriptor().Fields().Get(i); {
		case field.IsMap():
			for entries := message.Mutable(field).Map(); entries.Len() < elementCount; {
				key := drawValue(field.MapKey(), protoreflect.Value{}, random).MapKey()
				entries.Set(key, drawValue(field.MapValue(), entries.NewValue(), random))
			}
		case field.IsList():
			for list := message.Mutable(field).List(); list.Len() < elementCount; {
				list.Append(drawValue(field, list.NewElement(), random))
			}
		default:
			message.Set(field, drawValue(field, message.NewField(field), random))
		}
	}
}

// drawValue returns a random value of the type of empty that is not the default.
func drawValue(field protoreflect.FieldDescriptor, empty protoreflect.Value, random *rand.Rand) protoreflect.Value {
	number := 1 + random.Int32N(1<<random.IntN(30))
	if field.Kind() == protoreflect.StringKind {
		return protoreflect.ValueOfString(fmt.Sprint(number))
	}
	switch typed := empty.Interface().(type) {
	case protoreflect.Message:
		fillFields(typed, random)
		return empty
	case []byte:
		return protoreflect.ValueOfBytes(fmt.Append(nil, number))
	case bool:
		return protoreflect.ValueOfBool(true)
	case protoreflect.EnumNumber:
		return protoreflect.ValueOfEnum(1)
	case int32:
		return protoreflect.ValueOfInt32(number)
	case int64:
		return protoreflect.ValueOfInt64(int64(number))
	case uint32:
		return protoreflect.ValueOfUint32(uint32(number))
	default:
		return protoreflect.ValueOfUint64(uint64(number))
	}
}

// shuffleFields reorders the fields and map entries of encoded at any depth. It keeps the order within a list.
func shuffleFields(encoded []byte, message protoreflect.MessageDescriptor, random *rand.Rand) []byte {
	var groups [][]byte
	for previous := protowire.Number(0); len(encoded) > 0; {
		number, _, size := protowire.ConsumeField(encoded)
		field, element := message.Fields().ByNumber(number), slices.Clone(encoded[:size])
		if field.Message() != nil {
			_, _, tagSize := protowire.ConsumeTag(element)
			content, _ := protowire.ConsumeBytes(element[tagSize:])
			copy(content, shuffleFields(content, field.Message(), random))
		}
		if field.IsList() && number == previous {
			groups[len(groups)-1] = append(groups[len(groups)-1], element...)
		} else {
			groups = append(groups, element)
		}
		encoded, previous = encoded[size:], number
	}
	random.Shuffle(len(groups), func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
	return slices.Concat(groups...)
}

// reencodeRequest returns what a node decodes from a random one of the encodings of request.
func reencodeRequest(t *testing.T, request *cellindexv1.Request, random *rand.Rand) *cellindexv1.Request {
	encoded, err := proto.Marshal(request)
	require.NoError(t, err)
	decoded := &cellindexv1.Request{}
	require.NoError(t, decoded.UnmarshalVT(shuffleFields(encoded, request.ProtoReflect().Descriptor(), random)))
	return decoded
}

func TestEveryMutationWithAllFieldsHasOneIdentityInAllEncodings(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for method, request := range listEmptyMutations() {
		for range 10 {
			request := request.CloneVT()
			fillFields(request.Message().ProtoReflect(), random)
			expected := dedup.Identify(bucketKey, request)
			for range 10 {
				require.Equal(t, expected, dedup.Identify(bucketKey, reencodeRequest(t, request, random)), method)
			}
		}
	}
}

// mutationRepeater sends each mutation twice.
type mutationRepeater struct {
	*fixture
	t        *testing.T
	random   *rand.Rand
	untested map[string]*cellindexv1.Request
}

func (r mutationRepeater) describeBucket() (descriptions []string) {
	for _, read := range []cellindexv1.RequestBody{
		&cellindexv1.ListObjectVersionsRequest{Account: account, Bucket: bucket},
		&cellindexv1.ListMultipartUploadsRequest{Account: account, Bucket: bucket},
		&cellindexv1.GetBucketUsageRequest{Account: account, Bucket: bucket},
		&cellindexv1.GetBucketConfigurationRequest{Account: account, Bucket: bucket},
	} {
		encoded, err := r.Do(r.newKeyedCall(read)).Response.MarshalVT()
		require.NoError(r.t, err)
		descriptions = append(descriptions, string(encoded))
	}
	return descriptions
}

// send requires that body succeeds, and that its repetition in another encoding is not executed.
func (r mutationRepeater) send(body cellindexv1.RequestBody) *cellindexv1.Response {
	message := body.ProtoReflect()
	for name, value := range map[protoreflect.Name]string{"account": account, "bucket": bucket} {
		if field := message.Descriptor().Fields().ByName(name); field != nil {
			message.Set(field, protoreflect.ValueOfString(value))
		}
	}
	call := r.newKeyedCall(body)
	require.NoError(r.t, index.Validate(call.Request))
	delete(r.untested, call.Request.Method())
	first, expectedState := r.requireSuccess(call), r.describeBucket()
	call.Request = reencodeRequest(r.t, call.Request, r.random)
	repeated := r.requireSuccess(call)
	require.True(r.t, first.EqualVT(repeated), "first response: %v; repeated: %v", first, repeated)
	require.Equal(r.t, expectedState, r.describeBucket(), call.Request.Method())
	return first
}

func TestEveryMutationTakesEffectOnceInTwoEncodings(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		r := mutationRepeater{f, t, rand.New(rand.NewPCG(1, 1)), listEmptyMutations()}
		metadata, etag := map[string]string{}, strings.Repeat("0", 32)
		for i := range 12 {
			metadata[fmt.Sprint("name-", i)] = fmt.Sprint(i)
		}
		tags := []*cellindexv1.Tag{{Key: "a", Value: "1"}, {Key: "b", Value: "2"}}
		r.send(&cellindexv1.DeleteBucketRequest{})
		r.send(&cellindexv1.CreateBucketRequest{})
		r.send(&cellindexv1.PutBucketVersioningRequest{Enabled: true})
		r.send(&cellindexv1.PutBucketChangeFeedRequest{Enabled: true})
		r.send(&cellindexv1.PutBucketConfigurationRequest{Name: "cors", Value: []byte("rules")})
		r.send(&cellindexv1.PutObjectLockConfigurationRequest{Enabled: true})
		r.send(&cellindexv1.PutObjectRequest{
			Key: "a", Size: 1, Etag: etag, Location: []byte("1"), IfNoneMatch: "*", UserMetadata: metadata, Tags: tags,
		})
		r.send(&cellindexv1.PutObjectTaggingRequest{Key: "a", Tags: tags[1:]})
		r.send(&cellindexv1.PutFrontEndAttributesRequest{Key: "a", FrontEndAttributes: []byte("attributes")})
		r.send(&cellindexv1.UpdateObjectLocationRequest{Key: "a", ExpectedLocation: []byte("1"), Location: []byte("2")})
		r.send(&cellindexv1.PutObjectLegalHoldRequest{Key: "a", Enabled: true})
		r.send(&cellindexv1.PutObjectRetentionRequest{
			Key: "a", Mode: cellindexv1.ObjectRetention_GOVERNANCE,
			RetainUntilMs: time.Now().Add(time.Hour).UnixMilli(),
		})
		r.send(&cellindexv1.DeleteObjectRequest{Key: "a"})
		r.send(&cellindexv1.DeleteObjectsRequest{Objects: []*cellindexv1.ObjectIdentifier{{Key: "a"}, {Key: "b"}}})
		r.send(&cellindexv1.PutVersionRequest{Version: &cellindexv1.ObjectVersion{
			Key: "c", VersionId: "null", WriteId: 1000, Size: 1, Etag: etag, Location: []byte("3"),
			LastModifiedMs: time.Now().UnixMilli(), UserMetadata: metadata, Tags: tags,
		}})
		createUpload := func() string {
			creation := &cellindexv1.CreateMultipartUploadRequest{Key: "d", UserMetadata: metadata, Tags: tags}
			return r.send(creation).GetCreateMultipartUpload().UploadId
		}
		r.send(&cellindexv1.AbortMultipartUploadRequest{Key: "d", UploadId: createUpload()})
		uploadID := createUpload()
		r.send(&cellindexv1.UploadPartRequest{
			Key: "d", UploadId: uploadID, PartNumber: 1, Size: 1, Etag: etag, Location: []byte("4"),
		})
		r.send(&cellindexv1.CompleteMultipartUploadRequest{
			Key: "d", UploadId: uploadID, Parts: []*cellindexv1.CompletedPart{{PartNumber: 1, Etag: etag}},
		})
		time.Sleep(2 * celltest.GarbageGracePeriod)
		fetch := &cellindexv1.FetchGarbageRequest{Span: routing.SingleKeySpan(bucketKey).Proto()}
		garbage := f.requireSuccess(f.newKeyedCall(fetch)).GetFetchGarbage().Records
		r.send(&cellindexv1.AcknowledgeGarbageRequest{RecordIds: [][]byte{garbage[0].RecordId}})
		r.send(&cellindexv1.HoldGarbageRequest{Key: "a", Standby: "east"})
		r.send(&cellindexv1.PutBucketStandbyRequest{})
		require.Empty(t, slices.Collect(maps.Keys(r.untested)))
	})
}
