package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAMajorityOfClocksCorrectsTheLocalOne(t *testing.T) {
	for _, test := range []struct {
		offsets  []time.Duration
		expected time.Duration
	}{
		{nil, 0},
		{[]time.Duration{0, 9}, 0},
		{[]time.Duration{-9, 0}, 0},
		{[]time.Duration{0, 8, 9}, 8},
		{[]time.Duration{0, 7, 8, 9}, 7},
		{[]time.Duration{-9, -8, -7, 0}, -7},
	} {
		require.Equal(t, test.expected, selectMedianOffset(test.offsets), test.offsets)
	}
}
