package index

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// TestStoredFormat pins the bytes of a typical version. A change here needs a new data format.
func TestStoredFormat(t *testing.T) {
	stored := version{
		sequence: 300, lastModifiedMs: 1_800_000_000_000, size: 52_311, etag: parseETag(computeETag("a")),
		location: []byte{0xaa, 0xbb}, attributes: (&attributes{contentType: "image/jpeg"}).encode(nil),
	}
	expected := "05 ac02 80a0f1c2b134 d79803 0cc175b9c0f1b6a831c399e269772661 02aabb 1d"
	require.Equal(t, strings.ReplaceAll(expected, " ", ""), hex.EncodeToString(stored.encode(nil)))
}

func FuzzHistoryKeyPreservesOrder(f *testing.F) {
	f.Add("a", uint64(1), "a\x00", uint64(2))
	f.Add("a\x00b", uint64(0), "a\x01", uint64(1<<63))
	f.Add("\U0010ffff", uint64(7), "\U0010ffff", uint64(8))
	f.Fuzz(func(t *testing.T, firstKey string, firstSlot uint64, secondKey string, secondSlot uint64) {
		if !utf8.ValidString(firstKey) || !utf8.ValidString(secondKey) {
			t.Skip()
		}
		first := encodeHistoryKey(routing.Key{}, firstKey, sequence(firstSlot))
		second := encodeHistoryKey(routing.Key{}, secondKey, sequence(secondSlot))
		require.Equal(t,
			cmp.Or(strings.Compare(firstKey, secondKey), cmp.Compare(secondSlot, firstSlot)),
			bytes.Compare(first, second),
		)
		actualKey, trailer, err := decodeShiftedKey(nil, first)
		require.NoError(t, err)
		require.Equal(t, firstKey, string(actualKey))
		require.Equal(t, firstSlot, ^trailer)
	})
}

// reencoders decode a value and encode it again.
var reencoders = map[string]func([]byte) ([]byte, error){
	"version":       reencodeInPlace[version],
	"bucket record": reencodeInPlace[bucketRecord],
	"garbage chunk": reencodeInPlace[garbageChunk],
	"upload":        newReencoder(decodeUpload, (*uploadRecord).encode),
	"completion":    newReencoder(decodeCompletion, (*completionRecord).encode),
	"part": newReencoder(
		func(encoded []byte) (partRecord, error) { return decodePart(1, encoded) },
		(*partRecord).encode,
	),
}

func reencodeInPlace[T any, P interface {
	*T
	decode([]byte) error
	encode([]byte) []byte
}](encoded []byte) ([]byte, error) {
	record := P(new(T))
	err := record.decode(encoded)
	return record.encode(nil), err
}

func newReencoder[T any](decode func([]byte) (T, error), encode func(*T, []byte) []byte) func([]byte) ([]byte, error) {
	return func(encoded []byte) ([]byte, error) {
		record, err := decode(encoded)
		return encode(&record, nil), err
	}
}

// FuzzDecoders requires that every decoder either reports corruption or yields a
// record that survives another round trip.
func FuzzDecoders(f *testing.F) {
	seed := newFixture(f)
	parts := map[int32]string{1: "A"}
	seed.executeRequest(&pb.PutObjectRequest{
		Key:          "k",
		Location:     []byte("B"),
		UserMetadata: map[string]string{"x": "1"},
		Tags:         buildTags(1),
	})
	seed.requireRejection(pb.Error_NO_SUCH_UPLOAD, newPart("unknown", 1, "C"))
	seed.enableVersioning()
	seed.executeRequest(newCompletion(seed.uploadParts(parts), parts))
	seed.createUpload("k")
	seed.evaluator.Flush(seed.store)
	for _, space := range Keyspaces() {
		require.NoError(f, kv.Scan(seed.store, encodeSpanRange(space, routing.FullSpan), func(key, value []byte) error {
			f.Add(bytes.Clone(key))
			f.Add(bytes.Clone(value))
			return nil
		}))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_, _, shiftedKeyErr := decodeShiftedKey(nil, encoded)
		_, _, sequenceKeyErr := decodeChunkKey(encoded)
		_, manifestErr := manifest(encoded).findInterval(&pb.GetObjectRequest{Range: &pb.ByteRange{}})
		decoded, attributesErr := decodeAttributes(encoded)
		if _, owner := decodeListedAttributes(decoded.encode(nil)); attributesErr == nil {
			require.Equal(t, decoded.system.GetOwner(), string(owner))
		}
		decodeListedAttributes(encoded)
		errs := []error{shiftedKeyErr, sequenceKeyErr, manifestErr, attributesErr}
		for name, reencode := range reencoders {
			expected, err := reencode(encoded)
			errs = append(errs, err)
			if err == nil {
				actual, err := reencode(expected)
				require.NoError(t, err, name)
				require.Equal(t, expected, actual, name)
			}
		}
		for _, err := range errs {
			if err != nil {
				require.ErrorIs(t, err, ErrCorrupt)
			}
		}
	})
}

func FuzzIdentifiers(f *testing.F) {
	for _, seed := range []string{
		"a/é",
		encodeContinuationToken("k"),
		sequence(9).String(),
		bucketID{generation: 3}.String(),
		string(recordID{}.encode()),
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input string) {
		if checkKey(input) == nil {
			actual, err := decodeContinuationToken(encodeContinuationToken(input))
			require.NoError(t, err)
			require.Equal(t, input, actual)
		}
		if position, err := decodeContinuationToken(input); err == nil {
			require.NoError(t, checkKey(position))
		}
		if parsed, valid := parseSequence(input); valid {
			require.Equal(t, input, parsed.String())
		}
		if parsed, err := parseBucketID(input); err == nil {
			require.Equal(t, input, parsed.String())
		}
		if parsed, err := parseRecordID("cursor", []byte(input)); err == nil {
			require.Equal(t, input, string(parsed.encode()))
		}
		etag := parseETag(input)
		require.Equal(t, input, etag.String())
		require.True(t, etag.matchesString(input))
	})
}

// FuzzRequest requires that any request gets a response or a rejection, and that
// either can be encoded by an encoder that enforces UTF-8.
func FuzzRequest(f *testing.F) {
	fetch := &pb.FetchGarbageRequest{Cursor: recordID{}.encode()}
	for _, body := range append(listBucketRequests(), &pb.ListBucketsRequest{}, fetch) {
		encoded, err := addressRequest(body).MarshalVT()
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		request := &pb.Request{}
		if request.UnmarshalVT(encoded) != nil {
			t.Skip()
		}
		h := buildHistory(t, "")
		h.uploadParts(map[int32]string{1: "A"})
		h.applySteps("put:B put:C enable delete put:D")
		response, err := h.tryInScope(h.buildScope(request), request)
		if err != nil {
			require.Equal(t, pb.Error_REJECTED, pb.AsError(err).Outcome, err)
			require.True(t, utf8.ValidString(err.Error()))
		}
		for _, message := range []*pb.Response{response, h.executeRequest(&pb.ListObjectVersionsRequest{})} {
			_, err = proto.Marshal(message)
			require.NoError(t, err)
		}
	})
}
