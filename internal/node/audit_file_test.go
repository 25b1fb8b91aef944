package node

import (
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/node/datadir"
)

func TestAuditFileHasAllocatedSpaceAfterItsEnd(t *testing.T) {
	const statBlockSize = 512
	directory, err := datadir.Open(vfs.Default, t.TempDir(), "a")
	require.NoError(t, err)
	defer directory.Close()
	n := &Node{config: Config{FS: vfs.Default}, directory: directory}
	output, err := n.openAuditOutput()
	require.NoError(t, err)
	defer func() { require.NoError(t, n.closers[0]()) }()
	requireContentAndReserve := func(expected string) {
		path := directory.Path("audit.log")
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
		var status syscall.Stat_t
		require.NoError(t, syscall.Stat(path, &status))
		require.GreaterOrEqual(t, status.Blocks*statBlockSize, int64(len(content)+auditReserveSize))
	}

	requireContentAndReserve("")
	// The second line exceeds any rounding of the first reserve to blocks.
	lines := []string{"first\n", strings.Repeat("second", 50_000) + "\n"}
	for index, line := range lines {
		_, err = io.WriteString(output, line)
		require.NoError(t, err)
		requireContentAndReserve(strings.Join(lines[:index+1], ""))
	}
}
