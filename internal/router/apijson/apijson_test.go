package apijson

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// fillMessage draws every field by reflection, so a field that is added to a
// message and not to its writer fails the test.
func fillMessage(t *rapid.T, message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		switch length := rapid.IntRange(0, 3).Draw(t, "length"); {
		case field.IsList():
			list := message.Mutable(field).List()
			for range length {
				list.Append(drawValue(t, field, list.NewElement()))
			}
		case field.IsMap():
			entries := message.Mutable(field).Map()
			for range length {
				entries.Set(
					drawValue(t, field.MapKey(), protoreflect.Value{}).MapKey(),
					drawValue(t, field.MapValue(), entries.NewValue()),
				)
			}
		case length > 0:
			message.Set(field, drawValue(t, field, message.NewField(field)))
		}
	}
}

func drawValue(t *rapid.T, field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
	switch field.Kind() {
	case protoreflect.StringKind:
		return protoreflect.ValueOf(rapid.String().Draw(t, field.JSONName()))
	case protoreflect.Int64Kind:
		return protoreflect.ValueOf(rapid.Int64().Draw(t, field.JSONName()))
	case protoreflect.Int32Kind:
		return protoreflect.ValueOf(rapid.Int32().Draw(t, field.JSONName()))
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOf(rapid.Uint32().Draw(t, field.JSONName()))
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return protoreflect.ValueOf(rapid.Uint64().Draw(t, field.JSONName()))
	case protoreflect.BytesKind:
		return protoreflect.ValueOf(rapid.SliceOf(rapid.Byte()).Draw(t, field.JSONName()))
	case protoreflect.EnumKind: // The last number is not defined.
		return protoreflect.ValueOf(
			protoreflect.EnumNumber(rapid.IntRange(0, field.Enum().Values().Len()).Draw(t, field.JSONName())),
		)
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(rapid.Bool().Draw(t, field.JSONName()))
	default:
		fillMessage(t, empty.Message())
		return empty
	}
}

func TestAppendMatchesProtoJSONForEveryResponse(t *testing.T) {
	envelope := (&cellindexv1.Response{}).ProtoReflect()
	bodies := envelope.Descriptor().Fields()
	rapid.Check(t, func(t *rapid.T) {
		messages := []proto.Message{&cellindexv1.ObjectSummary{}}
		for i := range bodies.Len() {
			messages = append(messages, envelope.NewField(bodies.Get(i)).Message().Interface())
		}
		for _, message := range messages {
			fillMessage(t, message.ProtoReflect())
			expected, err := protojson.Marshal(ExposeZeroEnums(message))
			require.NoError(t, err)
			actual, err := Append([]byte("["), message)
			require.NoError(t, err)
			require.JSONEq(t, "["+string(expected)+"]", string(actual)+"]")
			// The reference shares ExposeZeroEnums with Append, so only decoding shows a field that it omits.
			decoded := message.ProtoReflect().New().Interface()
			require.NoError(t, protojson.Unmarshal(actual[1:], decoded))
			require.True(t, proto.Equal(message, decoded), "%s", actual[1:])
		}
	})
}

func BenchmarkListing(b *testing.B) {
	listing := &cellindexv1.ListObjectsResponse{}
	for i := range 1000 {
		listing.Objects = append(listing.Objects, &cellindexv1.ObjectSummary{
			Key:            fmt.Sprintf("%070d", i),
			VersionId:      "null",
			Size:           52_311,
			Etag:           fmt.Sprintf("%032x", i),
			LastModifiedMs: 1_800_000_000_000,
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
			buffer, _ = Append(buffer[:0], listing)
		}
	})
}

func TestUnmarshalAcceptsWhatProtojsonWrites(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected, actual := &cellindexv1.GetObjectResponse{}, &cellindexv1.GetObjectResponse{}
		fillMessage(t, expected.ProtoReflect())
		format := protojson.MarshalOptions{
			Multiline:       rapid.Bool().Draw(t, "multiline"),
			UseProtoNames:   rapid.Bool().Draw(t, "proto names"),
			EmitUnpopulated: rapid.Bool().Draw(t, "unpopulated"),
		}
		encoded, err := format.Marshal(expected)
		require.NoError(t, err)
		require.NoError(t, Unmarshal(encoded, actual))
		require.True(t, proto.Equal(expected, actual))
	})
}

func TestUnmarshalRejectsOnlyNonCanonicalBase64(t *testing.T) {
	for text, isValid := range map[string]bool{
		`{"location":"vol+1w=="}`:        true,
		`{"location":"vol-1w"}`:          true,
		`{"location":"\/w\u003d\u003d"}`: true,
		`{"key":"location","userMetadata":{"location":"vol-12"},"etag":"vol-12"}`: true,
		`{"location":"vol-12"}`:       false,
		`{"loc\u0061tion" : "bB=="}`:  false,
		`{"location":"bGxs\r\n\r\n"}`: false,
		`{"key":"\"}\\","tags":[{}],"parts":[{"location":"bA"},{"location":"bB"}]}`: false,
	} {
		if err := Unmarshal([]byte(text), &cellindexv1.ObjectVersion{}); isValid {
			require.NoError(t, err, text)
		} else {
			require.ErrorContains(t, err, "expected canonical Base64", text)
		}
	}
	err := Unmarshal([]byte(`{"record_ids":["bA==","bB=="]}`), &cellindexv1.AcknowledgeGarbageRequest{})
	require.ErrorContains(t, err, `recordIds is "bB=="`)
}

func TestVersionIsDecodedToAnEqualOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var expected, actual cellindexv1.ObjectVersion
		fillMessage(t, expected.ProtoReflect())
		encoded, err := AppendVersion(nil, &expected)
		require.NoError(t, err)
		require.NoError(t, Unmarshal(encoded, &actual))
		require.True(t, proto.Equal(&expected, &actual), "%s", encoded)
	})
}

func TestFlatVersionIsParsedAsByProtoJSON(t *testing.T) {
	for _, line := range []string{
		`{"key":"é","versionId":"v","size":"15","etag":"e","location":"QQ==","lastModifiedMs":"7","contentType":"t",` +
			`"writeId":"9223372036854775807","isLatest":true}`,
		`{"key":"k","location":"+/8=","deleteMarker":true,"newerVersionCount":4294967295}`,
	} {
		require.True(t, parseFlatVersion([]byte(line), &cellindexv1.ObjectVersion{}), line)
		for offset := range len(line) + 1 {
			for _, inserted := range append(strings.Split("09R-+_= \"\\,}\r\xff", ""), "") {
				for _, remainder := range []string{line[offset:], line[min(offset+1, len(line)):], ""} {
					var expected, actual cellindexv1.ObjectVersion
					if edited := []byte(line[:offset] + inserted + remainder); parseFlatVersion(edited, &actual) {
						require.NoError(t, Unmarshal(edited, &expected), "%s", edited)
						require.True(t, proto.Equal(&expected, &actual), "%s", edited)
					}
				}
			}
		}
	}
}
