package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTargetOfALinkIsReplacedOnlyByACompleteExport(t *testing.T) {
	target, link := filepath.Join(t.TempDir(), "photos.jsonl"), filepath.Join(t.TempDir(), "latest.jsonl")
	require.NoError(t, errors.Join(os.WriteFile(target, []byte("earlier"), 0o600), os.Symlink(target, link)))
	for _, test := range []struct {
		failure         error
		expectedContent string
	}{{io.ErrUnexpectedEOF, "earlier"}, {nil, "later"}} {
		require.ErrorIs(t, replaceFile(link, func(output io.Writer) error {
			_, err := io.WriteString(output, "later")
			return errors.Join(err, test.failure)
		}), test.failure)
		content, err := os.ReadFile(target)
		require.NoError(t, err)
		require.Equal(t, test.expectedContent, string(content))
	}
}
