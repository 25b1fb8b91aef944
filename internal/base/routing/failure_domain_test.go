package routing

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNormalizeDomainName(t *testing.T) {
	for _, name := range []string{"Rack-1", "RACK_01", "rack1", "rack.001"} {
		require.Equal(t, NormalizeDomainName("rack-1"), NormalizeDomainName(name), name)
	}
	for first, second := range map[string]string{"rack-1": "rack-10", "r1-11": "r11-1", "r-0": "r", "1a": "1b"} {
		require.NotEqual(t, NormalizeDomainName(first), NormalizeDomainName(second))
	}
}
