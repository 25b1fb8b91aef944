package apijson

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

var ordinaryRequests = []string{
	`{}`,
	` { "account" : "acme",` + "\n\t" + `"bucket":"photos", "key": "é/\/\"\\.jpg" } `,
	`{"size": 0, "location": "dm9sLTc=", "commitDeadline": "9223372036854775807"}`,
	`{"history_id": "18446744073709551615"}`,
	`{"userMetadata": {"a": "1", "": ""}, "tags": [{"key": "k", "value": "v"}, {}], "systemMetadata": {}}`,
	`{"tags": [], "etag": "` + strings.Repeat("e", 20_000) + `", "location": ""}`,
	`{"parts": [{"partNumber": 1, "etag": "\"e\""}, {"partNumber": "2147483647"}]}`,
	`{"maxKeys": 0}`,
	`{"mode": "GOVERNANCE", "bypassGovernance": true}`,
	`{"bypass_governance": false}`,
}

var unusualRequests = []string{
	``, `{`, `{,}`, `{"key": "k",}`, `{"key": "k"} x`, `{"key": "k" "etag": "e"}`, `{"key": null}`, `{"unknown": 1}`,
	`{"key": "a", "key": "b"}`, `{"ifMatch": "a", "if_match": "b"}`, `{"userMetadata": {"a": "1", "a": "2"}}`,
	`{"key": "\u00e9"}`, `{"key": "\n"}`, "{\"key\": \"\n\"}", "{\"key\": \"\xff\"}", `{"key": "\`, `{"key": 1}`,
	`{"size": 01}`, `{"size": -1}`, `{"size": 1.5}`, `{"size": 1e3}`, `{"size": " 1"}`,
	`{"size": "1 "}`, `{"size": ""}`,
	`{"size": 9223372036854775808}`, `{"maxKeys": 2147483648}`, `{"tags": [{},]}`, `{"tags": {}}`,
	`{"location": "dm9sLTd="}`, `{"location": "vol-12"}`, `{"location": "QQ"}`, `{"location": "QQ==QQ=="}`,
	`{"mode": 1}`, `{"mode": "OTHER"}`, `{"bypassGovernance": "true"}`, `{"bypassGovernance": truefalse}`,
}

// compareWithProtojson reports whether the transcoder supports encoded for some request.
func compareWithProtojson(t *testing.T, encoded []byte) (isSupported bool) {
	requests := (&cellindexv1.Request{}).ProtoReflect()
	fields := requests.Descriptor().Oneofs().Get(0).Fields()
	for i := range fields.Len() {
		expected, actual := requests.NewField(fields.Get(i)).Message(), requests.NewField(fields.Get(i)).Message()
		if _, isTranscoded := transcode(encoded, actual.Descriptor()); isTranscoded {
			isSupported = true
			require.NoError(t, unmarshalByReflection(encoded, expected.Interface()))
			require.NoError(t, Unmarshal(encoded, actual.Interface()))
			require.True(t, proto.Equal(expected.Interface(), actual.Interface()), "%v, not %v", expected, actual)
		}
	}
	return isSupported
}

func TestTranscoder_SupportsOnlyOrdinaryRequests(t *testing.T) {
	for _, request := range ordinaryRequests {
		require.True(t, compareWithProtojson(t, []byte(request)), request)
	}
	for _, request := range unusualRequests {
		require.False(t, compareWithProtojson(t, []byte(request)), request)
	}
}

func FuzzTranscoder(f *testing.F) {
	for _, request := range slices.Concat(ordinaryRequests, unusualRequests) {
		f.Add([]byte(request))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) { compareWithProtojson(t, encoded) })
}

func BenchmarkUnmarshal(b *testing.B) {
	part := &cellindexv1.CompletedPart{PartNumber: 1234, Etag: "0cc175b9c0f1b6a831c399e269772661"}
	parts := slices.Repeat([]*cellindexv1.CompletedPart{part}, 10_000)
	for name, request := range map[string]proto.Message{
		"get":   &cellindexv1.GetObjectRequest{Account: "acme", Bucket: "photos", Key: "2026/01/0cc175b9c0f1b6a8.jpg"},
		"parts": &cellindexv1.CompleteMultipartUploadRequest{Parts: parts},
	} {
		encoded := []byte(protojson.MarshalOptions{}.Format(request))
		for decoder, unmarshal := range map[string]func([]byte, proto.Message) error{
			"transcoder": Unmarshal, "reflection": unmarshalByReflection,
		} {
			b.Run(name+"/"+decoder, func(b *testing.B) {
				for b.Loop() {
					if err := unmarshal(encoded, request.ProtoReflect().New().Interface()); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
