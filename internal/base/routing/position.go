package routing

import (
	"fmt"
	"strings"
	"unicode/utf8"
)

// MaxBoundarySize is the size limit of an object key in bytes, and so of a boundary inside a bucket.
const MaxBoundarySize = 1024

// Position orders the object keys of all buckets.
type Position struct {
	Key Key
	// ObjectKey is empty at the start of the bucket, which is the position of a call without an object key.
	ObjectKey string
}

// EndPosition follows every position of a call, because UTF-8 has no byte 0xff.
var EndPosition = Position{MaxKey, "\xff"}

// Start returns the first position of the bucket with routing key k.
func (k Key) Start() Position { return Position{Key: k} }

// Compare orders positions by routing key, and then by object key.
func (p Position) Compare(other Position) int {
	if order := p.Key.Compare(other.Key); order != 0 {
		return order
	}
	return strings.Compare(p.ObjectKey, other.ObjectKey)
}

// IsInsideBucket reports whether a boundary at p divides a bucket.
func (p Position) IsInsideBucket() bool { return p.ObjectKey != "" && p != EndPosition }

func (p Position) String() string {
	if p.ObjectKey == "" {
		return p.Key.String()
	}
	return fmt.Sprintf("%s/%q", p.Key, p.ObjectKey)
}

// CheckBoundary returns an error unless objectKey is empty or can divide a bucket.
func CheckBoundary(objectKey string) error {
	if len(objectKey) > MaxBoundarySize {
		return fmt.Errorf("boundary has %d bytes, expected at most %d", len(objectKey), MaxBoundarySize)
	}
	if !utf8.ValidString(objectKey) {
		return fmt.Errorf("boundary %q is not valid UTF-8", objectKey)
	}
	return nil
}

// ShortenBoundary returns the shortest prefix of objectKey that is valid UTF-8 and sorts after
// previousKey, which must sort before objectKey.
func ShortenBoundary(previousKey, objectKey string) string {
	size := min(countSharedBytes(previousKey, objectKey)+1, len(objectKey))
	for size < len(objectKey) && !utf8.RuneStart(objectKey[size]) {
		size++
	}
	return objectKey[:size]
}

func countSharedBytes(a, b string) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}
