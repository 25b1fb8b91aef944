package bucketfile

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell/index"
)

// jsonPosition matches the start of protojson's errors, for which each line is the first.
var jsonPosition = regexp.MustCompile(`^proto:.(syntax error )?\(line 1:(\d+)\)`)

// line is a version and its position in the input, from 1. The line of an empty bucket has no key.
type line struct {
	*cellindexv1.ObjectVersion
	number int64
	// isNoncurrent is set if isLatest is present and false.
	isNoncurrent bool
}

// literalFields holds what protojson discards: the text of locations, and the presence of isLatest.
type literalFields struct {
	Location          string
	Parts             []struct{ Location string }
	IsLatest          *bool
	IsLatestProtoName *bool `json:"is_latest"`
}

func parseLine(encoded []byte, number int64) (line, error) {
	parsed := line{ObjectVersion: &cellindexv1.ObjectVersion{}, number: number}
	if err := protojson.Unmarshal(encoded, parsed.ObjectVersion); err != nil {
		message := jsonPosition.ReplaceAllString(err.Error(), "column $2")
		if !json.Valid(encoded) || bytes.TrimSpace(encoded)[0] != '{' {
			message += "; expected one complete JSON object on each line"
		}
		return line{}, errors.New(message)
	}
	if parsed.isEmptyBucket() {
		return parsed, nil
	}
	var literal literalFields
	if err := json.Unmarshal(encoded, &literal); err != nil {
		return line{}, err
	}
	parsed.isNoncurrent = !parsed.IsLatest && cmp.Or(literal.IsLatest, literal.IsLatestProtoName) != nil
	err := cmp.Or(index.ValidateVersion(parsed.ObjectVersion), checkBase64(literal.Location, parsed.Location))
	for i, part := range literal.Parts {
		err = cmp.Or(err, checkBase64(part.Location, parsed.Parts[i].Location))
	}
	return parsed, err
}

func (l line) isEmptyBucket() bool {
	return l.Key == "" &&
		l.EqualVT(&cellindexv1.ObjectVersion{BucketVersioning: l.BucketVersioning, BucketVersionCount: new(int64(0))})
}

// base64Encodings are those of protobuf JSON.
var base64Encodings = []*base64.Encoding{
	base64.StdEncoding, base64.RawStdEncoding, base64.URLEncoding, base64.RawURLEncoding,
}

// checkBase64 rejects a text that no encoder produces. The decoder ignores line breaks and
// the unused bits of the last character, so it maps several such texts to one location.
func checkBase64(text string, location []byte) error {
	for _, encoding := range base64Encodings {
		if encoding.EncodeToString(location) == text {
			return nil
		}
	}
	return fmt.Errorf("location is %q, expected canonical Base64; that of this text is %q",
		text, base64.StdEncoding.EncodeToString([]byte(text)))
}

// listLocations is an iterator over the locations of the version and its parts.
func (l line) listLocations(yield func([]byte) bool) {
	if len(l.Location) > 0 && !yield(l.Location) {
		return
	}
	for _, part := range l.Parts {
		if !yield(part.Location) {
			return
		}
	}
}

// compareLines orders by key and then newest first.
func compareLines(a, b line) int {
	switch order := strings.Compare(a.Key, b.Key); {
	case order != 0:
		return order
	case a.IsLatest && !b.IsLatest:
		return -1
	case b.IsLatest && !a.IsLatest:
		return +1
	}
	return cmp.Or(
		cmp.Compare(a.NewerVersionCount, b.NewerVersionCount),
		cmp.Compare(b.LastModifiedMs, a.LastModifiedMs),
		cmp.Compare(a.number, b.number))
}

// lineFormat stores number (8 bytes), isNoncurrent (1 byte) and the version.
var lineFormat = recordFormat[line]{
	compare: compareLines,
	encode: func(buffer []byte, l line) ([]byte, error) {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(l.number))
		buffer = append(buffer, byte(protowire.EncodeBool(l.isNoncurrent)))
		buffer = append(buffer, make([]byte, l.SizeVT())...)
		_, err := l.MarshalToSizedBufferVT(buffer) // It fills the end of its buffer.
		return buffer, err
	},
	decode: func(encoded []byte) (line, error) {
		decoded := line{&cellindexv1.ObjectVersion{}, int64(binary.BigEndian.Uint64(encoded)), encoded[8] != 0}
		return decoded, decoded.UnmarshalVT(encoded[9:])
	},
}
