package routing

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNextBoundaryIsTheLowestValidKeyAbove(t *testing.T) {
	pad := func(size int) string { return strings.Repeat("a", size) }
	for key, expected := range map[string]string{
		"k":                               "k\x00",
		pad(1024):                         pad(1023) + "b",
		pad(1023) + "\x7f":                pad(1022) + "b",
		pad(1021) + "\ud7ff":              pad(1021) + "\ue000",
		pad(1020) + "\U0010ffff":          pad(1019) + "b",
		strings.Repeat("\U0010ffff", 256): "",
	} {
		require.Equal(t, expected, FindNextBoundary(key))
	}
}
