package operations

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSystemdUnitPermitsBackups(t *testing.T) {
	content, err := os.ReadFile("../../deploy/cellindex-node.service")
	require.NoError(t, err)
	unit := string(content)
	require.Regexp(t, `(?m)^EnvironmentFile=`, unit, "an s3:// backup needs credentials")
	require.NotRegexp(t, `(?m)^ProtectHome=(true|yes|on|1|tmpfs)$`, unit, "it would hide ~/.aws/credentials")
	require.NotRegexp(t, `(?m)^ProtectSystem=strict$`, unit, "a file:// backup would be read-only")
}
