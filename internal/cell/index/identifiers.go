package index

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/vokara/cellindex/internal/base/routing"
)

// nullVersionID identifies the version written while versioning is not enabled.
const nullVersionID = "null"

const microsecondsPerMillisecond = 1000

// toMilliseconds returns the Unix time that s implies if it follows the wall clock.
func (s sequence) toMilliseconds() int64 { return int64(s / microsecondsPerMillisecond) }

// appendText appends s as a version or upload ID: 16 hexadecimal digits, so
// that IDs sort as their sequences do.
func (s sequence) appendText(buffer []byte) []byte {
	var raw [8]byte
	binary.BigEndian.PutUint64(raw[:], uint64(s))
	return hex.AppendEncode(buffer, raw[:])
}

func (s sequence) String() string { return string(s.appendText(make([]byte, 0, 16))) }

func parseSequence(id string) (sequence, bool) {
	var raw [8]byte
	valid := decodeLowercaseHex(raw[:], id)
	parsed := sequence(binary.BigEndian.Uint64(raw[:]))
	return parsed, valid && parsed != nullSlot && parsed != latestMarkerSlot
}

// parseVersionID returns nullSlot for nullVersionID.
func parseVersionID(field, id string) (sequence, error) {
	if id == nullVersionID {
		return nullSlot, nil
	}
	parsed, valid := parseSequence(id)
	if !valid {
		return 0, newInvalidArgument(`%s is %s, expected "null" or an ID returned by the index`, field, quoteValue(id))
	}
	return parsed, nil
}

// bucketID identifies one creation of a bucket name.
type bucketID struct {
	routingKey routing.Key
	// generation increases with each creation at routingKey. 0 means that there was none.
	generation uint64
}

func (id bucketID) String() string {
	return string(id.appendText(make([]byte, 0, maxIdentifierSize)))
}

func (id bucketID) appendText(buffer []byte) []byte {
	if id.generation == 0 {
		return buffer
	}
	return strconv.AppendUint(append(hex.AppendEncode(buffer, id.routingKey[:]), '-'), id.generation, 10)
}

func parseBucketID(encoded string) (id bucketID, err error) {
	routingKey, generation, _ := strings.Cut(encoded, "-")
	id.generation, err = strconv.ParseUint(generation, 10, 64)
	if err != nil || generation[0] == '0' || !decodeLowercaseHex(id.routingKey[:], routingKey) {
		return bucketID{}, newInvalidArgument(
			"bucket_id is %s, expected an ID returned by CreateBucket or GetBucket",
			quoteValue(encoded),
		)
	}
	return id, nil
}

// encodeContinuationToken encodes the last entry of a page. The token names a
// position and no server state; its checksum only detects malformed input.
func encodeContinuationToken(lastEntry string) string {
	raw := append(make([]byte, 0, len(lastEntry)+crc32.Size), lastEntry...)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(raw, crc32.ChecksumIEEE(raw)))
}

func decodeContinuationToken(token string) (lastEntry string, err error) {
	raw, err := base64.RawURLEncoding.DecodeString(token)
	size := len(raw) - crc32.Size
	if err != nil || size < 1 || size > maxKeySize || !utf8.Valid(raw[:size]) ||
		crc32.ChecksumIEEE(raw[:size]) != binary.BigEndian.Uint32(raw[size:]) {
		return "", newInvalidArgument(
			"continuation_token is %s, expected the next_continuation_token of a previous page",
			quoteValue(token),
		)
	}
	return string(raw[:size]), nil
}
