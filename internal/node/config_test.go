package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValidateNamesEveryInvalidSetting(t *testing.T) {
	config := Config{Name: "node 1", Rack: "rack-1", ListenAddress: "0.0.0.0:7001", JoinAddresses: []string{"node-2"}}
	require.EqualError(t, config.Validate(),
		`node name is "node 1", expected 1 to 63 letters, digits, dots, underscores or hyphens, `+
			`starting with a letter or digit
advertised address is "0.0.0.0:7001", expected a HOST:PORT that other nodes can dial
join address is "node-2", expected a HOST:PORT that other nodes can dial
data directory is empty, expected a path`)
}

func TestValidateRejectsValuesWithoutTheirUnit(t *testing.T) {
	err := Config{SnapshotBytesPerSecond: 128, ScrubInterval: 24}.Validate()
	require.ErrorContains(t, err, "snapshot rate is 128 bytes per second, expected at least 1KiB")
	require.ErrorContains(t, err, "scrub interval is 24ns, expected at least 1s")
}
