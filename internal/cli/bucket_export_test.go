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
	"golang.org/x/sys/unix"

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

func writeExportLine(output io.Writer) error {
	_, err := io.WriteString(output, "export\n")
	return err
}

func TestExportToAFileDescriptorSharesItsOffset(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "all.jsonl"))
	require.NoError(t, err)
	defer file.Close()
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETFD, 0) // An inherited descriptor lacks FD_CLOEXEC.
	require.NoError(t, err)
	path, link := fmt.Sprintf("/dev/fd/%d", file.Fd()), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(path, link))
	for _, outputPath := range []string{path, link} {
		require.NoError(t, replaceFile(outputPath, writeExportLine))
		_, err = file.WriteString("caller\n")
		require.NoError(t, err)
	}
	content, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	require.Equal(t, "export\ncaller\nexport\ncaller\n", string(content))
}

func TestExportRefusesAFileDescriptorOfTheProcessItself(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "own"))
	require.NoError(t, err)
	defer file.Close()
	require.ErrorContains(t, replaceFile(fmt.Sprintf("/dev/fd/%d", file.Fd()), writeExportLine), "has not inherited")
}
