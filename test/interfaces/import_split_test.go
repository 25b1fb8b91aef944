package interfaces

import (
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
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
