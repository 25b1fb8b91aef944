package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSizesAreExact(t *testing.T) {
	for text, expected := range map[string]byteSize{
		"4.1MB": 4_100_000, "1.005KB": 1005, "1.1 KiB": 1126, "010": 10, ".5k": 500,
		"9007199254740993": 1<<53 + 1, "9223372036854775807": 1<<63 - 1,
	} {
		var actual byteSize
		require.NoError(t, actual.Set(text), text)
		require.Equal(t, expected, actual, text)
	}
	for _, text := range []string{"", "MiB", "1.5", "1,5GiB", "-1", "8EiB", "1 parsec"} {
		require.Error(t, new(byteSize).Set(text), text)
	}
}
