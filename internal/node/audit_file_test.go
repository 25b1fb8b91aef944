package node

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestAuditFileHasAllocatedSpaceAfterItsEnd(t *testing.T) {
	const statBlockSize = 512
	path := filepath.Join(t.TempDir(), "audit.log")
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	appender := &reservingAppender{file: file}
	for _, line := range []string{"first\n", "second\n"} {
		_, err = appender.Write([]byte(line))
		require.NoError(t, err)
	}

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "first\nsecond\n", string(content))
	var status syscall.Stat_t
	require.NoError(t, syscall.Stat(path, &status))
	require.GreaterOrEqual(t, status.Blocks*statBlockSize, int64(len(content)+auditReserveSize))
}
