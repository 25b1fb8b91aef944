package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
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

func TestExportToThePathOfStandardOutputAppendsOnlyData(t *testing.T) {
	path := filepath.Join(t.TempDir(), "all.jsonl")
	stdout, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(t, err)
	defer stdout.Close()
	exportKey := func(key, outputPath string, output io.Writer) {
		command := &bulkCommand{path: outputPath, env: &environment{stdout: output, stderr: io.Discard}}
		require.NoError(t, command.writeFile(func(visit func(*cellindexv1.ExportBucketResponse) error) error {
			return visit(&cellindexv1.ExportBucketResponse{
				Versions: []*cellindexv1.ObjectVersion{{Key: key}}, TotalVersionCount: 1,
			})
		}))
	}
	var expected strings.Builder
	for _, key := range []string{"first", "second"} {
		exportKey(key, standardStreamPath, &expected)
		exportKey(key, fmt.Sprintf("/dev/fd/%d", stdout.Fd()), stdout)
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(content), "first")
	require.Equal(t, expected.String(), string(content))
}

func TestExportToAFileDescriptorKeepsTheEarlierContent(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "all.jsonl"))
	require.NoError(t, err)
	defer file.Close()
	for _, line := range []string{"first\n", "second\n"} {
		require.NoError(t, replaceFile(fmt.Sprintf("/dev/fd/%d", file.Fd()), func(output io.Writer) error {
			_, err := io.WriteString(output, line)
			return err
		}))
	}
	content, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	require.Equal(t, "first\nsecond\n", string(content))
}
