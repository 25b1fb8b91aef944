package index

import (
	"bytes"
	"cmp"
	"errors"
	"sync"

	"github.com/vokara/cellindex/internal/base/kv"
)

// hasRows reports whether bounds contains a key.
func hasRows(reader kv.Reader, bounds kv.Range) (isFound bool, _ error) {
	err := kv.Scan(reader, bounds, func(_, _ []byte) error {
		isFound = true
		return kv.ErrStopScan
	})
	return isFound, err
}

// scanSide is one input of scanPairs, which omits the first prefixSize bytes of each key.
type scanSide struct {
	reader     kv.Reader
	bounds     kv.Range
	prefixSize int
}

// scanPairs visits each key that one of sides has, and treats the error of visit like kv.Scan. An absent value is nil.
func scanPairs(sides [2]scanSide, visit func(key, leftValue, rightValue []byte) error) error {
	left, err := sides[0].reader.NewIterator(sides[0].bounds)
	if err != nil {
		return err
	}
	right, err := sides[1].reader.NewIterator(sides[1].bounds)
	if err != nil {
		return errors.Join(err, left.Close())
	}
	getLeftKey := func() []byte { return left.Key()[sides[0].prefixSize:] }
	getRightKey := func() []byte { return right.Key()[sides[1].prefixSize:] }
	// A read error must not pass for the end of one side, which would differ in every later key.
	closeLeft, closeRight := sync.OnceValue(left.Close), sync.OnceValue(right.Close)
	hasLeft, hasRight := left.SeekGE(sides[0].bounds.Start), right.SeekGE(sides[1].bounds.Start)
	for err == nil && (hasLeft || hasRight) {
		if !hasLeft {
			err = closeLeft()
		} else if !hasRight {
			err = closeRight()
		}
		switch {
		case err != nil:
		case !hasRight || (hasLeft && bytes.Compare(getLeftKey(), getRightKey()) < 0):
			err = visit(getLeftKey(), left.Value(), nil)
			hasLeft = left.Next()
		case !hasLeft || bytes.Compare(getLeftKey(), getRightKey()) > 0:
			err = visit(getRightKey(), nil, right.Value())
			hasRight = right.Next()
		default:
			err = visit(getLeftKey(), left.Value(), right.Value())
			hasLeft, hasRight = left.Next(), right.Next()
		}
	}
	if errors.Is(err, kv.ErrStopScan) {
		err = nil
	}
	return cmp.Or(closeLeft(), closeRight(), err)
}
