package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestFilterLineHoldsTheBitsOfItsKey(t *testing.T) {
	const keyCount = 1000
	writer := filterPolicy.NewWriter(pebble.TableFilter)
	for number := range keyCount {
		writer.AddKey(makeKey(number))
	}
	complete := writer.Finish(nil)
	trailerOffset := len(complete) / filterLineSize * filterLineSize
	for number := range keyCount {
		hash, partial := hashForFilter(makeKey(number)), make([]byte, len(complete))
		copy(partial[trailerOffset:], complete[trailerOffset:])
		copy(locateFilterLine(partial, hash), locateFilterLine(complete, hash))
		require.True(t, filterPolicy.MayContain(pebble.TableFilter, partial, makeKey(number)), "key %d", number)
	}
	require.Empty(t, locateFilterLine(nil, 1))
}
