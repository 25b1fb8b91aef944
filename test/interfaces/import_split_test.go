package interfaces

import (
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func TestImportAboveTheLimitOfACellSplitsItsBucketFirst(t *testing.T) {
	t.Parallel()
	const versionCount = 9000
	r, path := startRegion(t), filepath.Join(t.TempDir(), "input.jsonl")
	importLines := func(lastLocation int) (string, error) {
		var lines []byte
		for i := range versionCount {
			location := i
			if i == versionCount-1 {
				location = lastLocation
			}
			encoded := base64.StdEncoding.EncodeToString(fmt.Append(nil, location))
			lines = fmt.Appendf(lines, `{"key":"%04d","versionId":"v%d","location":%q}`+"\n", i/2, i, encoded)
		}
		require.NoError(t, os.WriteFile(path, lines, 0o600))
		output, err := r.NewCommand(t.Context(), "bucket", "import", "acme/photos", path,
			fmt.Sprint("--confirm-count=", versionCount), "--accept-unverified-locations").CombinedOutput()
		return string(output), err
	}
	r.RequireCLI("automation", "cell-limits", "--records=6000")

	output, err := importLines(0)
	require.Error(t, err)
	require.Contains(t, output, "line 9000: a location has another key in line 1")
	require.NotContains(t, r.RequireCLI("bucket", "list", "acme"), "photos")

	for _, expected := range []string{"Imported 9,000 versions", "Changed nothing"} {
		output, err = importLines(versionCount)
		require.NoError(t, err, output)
		require.Contains(t, output, expected)
		require.NotContains(t, output, "Warning")
	}
	require.NoError(t, r.client.RefreshMap(t.Context()))
	routes, cells := routing.MustParseMap(r.client.Map()), map[routing.CellID]bool{}
	var starts []string
	for _, partition := range routes.ListPartitions(routes.Hasher().Key("acme", "photos")) {
		starts, cells[partition.Cell] = append(starts, partition.Span.StartKey), true
	}
	require.Equal(t, []string{"", "15", "3"}, starts)
	require.Len(t, cells, len(starts))
	require.Equal(t, versionCount, strings.Count(r.RequireCLI("bucket", "export", "acme/photos", "-"), "\n"))

	output, err = importLines(versionCount + 1)
	require.Error(t, err)
	require.Contains(t, output, "has versions or open uploads")
}

func TestImportKeepsWhatAClientWritesWhileItSplitsTheBucket(t *testing.T) {
	t.Parallel()
	const versionCount = 7000
	r, path := startRegion(t), filepath.Join(t.TempDir(), "input.jsonl")
	var lines []byte
	for i := range versionCount {
		lines = fmt.Appendf(lines, `{"key":"%04d"}`+"\n", i)
	}
	require.NoError(t, os.WriteFile(path, lines, 0o600))
	r.RequireCLI("automation", "cell-limits", "--records=4000")
	var output strings.Builder
	command := r.NewCommand(t.Context(), "bucket", "import", "acme/photos", path,
		fmt.Sprint("--confirm-count=", versionCount))
	command.Stderr = &output
	require.NoError(t, command.Start())

	// An upload before the command's test of the bucket would prevent the splits.
	require.Eventually(t, func() bool { return strings.Contains(r.RequireCLI("operation", "list"), "split-bucket") },
		devtest.Timeout, 10*time.Millisecond)
	require.NoError(t, command.Process.Signal(syscall.SIGSTOP))
	upload, err := r.client.CreateMultipartUpload(t.Context(),
		&cellindexv1.CreateMultipartUploadRequest{Account: "acme", Bucket: "photos", Key: "open"})
	require.NoError(t, errors.Join(err, command.Process.Signal(syscall.SIGCONT)))

	require.Error(t, command.Wait())
	require.Contains(t, output.String(), "open uploads")
	_, err = r.client.ListParts(t.Context(),
		&cellindexv1.ListPartsRequest{Account: "acme", Bucket: "photos", Key: "open", UploadId: upload.UploadId})
	require.NoError(t, err)
}
