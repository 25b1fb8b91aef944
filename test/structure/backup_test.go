package structure

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The layout imports package cell for its encodings, so the imports alone cannot show this.
func TestBackupLayoutNeedsNoRunningCell(t *testing.T) {
	paths, err := filepath.Glob("../../internal/cell/backup/*.go")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		assert.NotRegexp(t, `\bcell\.(Leader|Cell|Retention)\b|internal/(replica|rpc)\b`, string(content), path)
	}
}
