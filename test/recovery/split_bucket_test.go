package recovery_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func TestSplitBucketIsExportedWholeAndItsArchiveByPartition(t *testing.T) {
	t.Parallel()
	region := devtest.Start(t, devcluster.Config{})
	region.RequireCLI("bucket", "create", "acme/photos")
	for _, key := range []string{"a", "b", "z"} {
		region.RequireCLI("object", "put", "acme/photos/"+key)
	}
	lowerCell := region.NewClient().Locate("acme", "photos")
	upperCell := (3 - lowerCell).String()
	region.RequireCLI("bucket", "split", "acme/photos", "--at", "m")
	require.JSONEq(t, `{"partitions": [{"start": "", "end": "m", "cell": "`+lowerCell.String()+`"}, `+
		`{"start": "m", "end": "", "cell": "`+upperCell+`"}]}`,
		region.RequireCLI("bucket", "partitions", "acme/photos", "--output", "json"))
	require.Equal(t, 3, region.RunCLI("bucket", "move", "acme/photos").ExitCode)
	require.Equal(t, 2, region.RunCLI("bucket", "merge", "acme/photos").ExitCode)
	require.Equal(t, 3, strings.Count(region.RequireCLI("bucket", "export", "acme/photos", "-"), "\n"))

	discarded := region.Nodes[1:3]
	devcluster.KillAll(discarded...)
	region.WaitUntil(func(*cellindexv1.RegionStatus) bool {
		return region.RunCLI("cell", "recover", upperCell, "--discard", "node-2,node-3", "--confirm-stopped",
			"node-2,node-3", "--keep-uncommitted", "--accept-freed-locations").ExitCode == 0
	})
	require.NoError(t, devcluster.StartAll(discarded...))
	archive := filepath.Join(discarded[0].DataDirectory, "archive", upperCell+".1")
	region.WaitUntil(func(*cellindexv1.RegionStatus) bool {
		_, err := os.Stat(archive)
		return err == nil
	})
	export := []string{"cell", "export-archive", archive, "acme/photos", "-", "--keep-uncommitted"}
	require.Contains(t, region.RunCLI(export...).Stderr, `has its keys "m"..""; select one range with --partition-key`)
	require.Regexp(t, `^\{"key":"z".*\n$`, region.RequireCLI(append(export, "--partition-key", "m")...))

	region.WaitUntil(devcluster.IsFullyReplicated)
	region.RequireCLI("bucket", "merge", "acme/photos", "--at", "m")
	require.Len(t, strings.Fields(region.RequireCLI("bucket", "partitions", "acme/photos")), 6)
}
