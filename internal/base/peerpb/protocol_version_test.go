package peerpb

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A release checks only these labels, so each supported version needs higher ones than its predecessor.
func TestEachProtocolVersionHasItsOwnStoredFormats(t *testing.T) {
	require.Equal(t, CurrentProtocol, versions[len(versions)-1].Protocol)
	for protocol := MinCellProtocol + 1; protocol <= CurrentProtocol; protocol++ {
		previous, formats := FindStoredFormats(protocol-1), FindStoredFormats(protocol)
		require.Equal(t, protocol, formats.Protocol)
		require.Greater(t, formats.Directory, previous.Directory)
		require.Greater(t, formats.Backup, previous.Backup)
	}
}
