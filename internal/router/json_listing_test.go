package router

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// fillMessage draws every field by reflection, so a field that is added to a
// listing and not to appendListingJSON fails the test.
func fillMessage(t *rapid.T, message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		if !field.IsList() {
			message.Set(field, drawValue(t, field, message.NewField(field)))
			continue
		}
		list := message.Mutable(field).List()
		for range rapid.IntRange(0, 3).Draw(t, "length") {
			list.Append(drawValue(t, field, list.NewElement()))
		}
	}
}

func drawValue(t *rapid.T, field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
	switch field.Kind() {
	case protoreflect.StringKind:
		return protoreflect.ValueOf(rapid.String().Draw(t, field.JSONName()))
	case protoreflect.Int64Kind:
		return protoreflect.ValueOf(rapid.Int64().Draw(t, field.JSONName()))
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(rapid.Bool().Draw(t, field.JSONName()))
	default:
		fillMessage(t, empty.Message())
		return empty
	}
}

func TestListingJSONMatchesProtoJSON(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for _, listing := range []proto.Message{&cellindexv1.ListObjectsResponse{}, &cellindexv1.ListObjectVersionsResponse{}} {
			fillMessage(t, listing.ProtoReflect())
			expected, err := protojson.Marshal(listing)
			require.NoError(t, err)
			actual, _ := appendListingJSON(nil, listing)
			require.JSONEq(t, string(expected), string(actual))
		}
	})
}

func BenchmarkListingJSON(b *testing.B) {
	listing := &cellindexv1.ListObjectsResponse{}
	for i := range 1000 {
		listing.Objects = append(listing.Objects, &cellindexv1.ObjectSummary{
			Key: fmt.Sprintf("%070d", i), VersionId: "null", Size: 52_311, Etag: fmt.Sprintf("%032x", i), LastModifiedMs: 1_800_000_000_000,
		})
	}
	var buffer []byte
	b.Run("protojson", func(b *testing.B) {
		for b.Loop() {
			buffer, _ = protojson.MarshalOptions{}.MarshalAppend(buffer[:0], listing)
		}
	})
	b.Run("direct", func(b *testing.B) {
		for b.Loop() {
			buffer, _ = appendListingJSON(buffer[:0], listing)
		}
	})
}
