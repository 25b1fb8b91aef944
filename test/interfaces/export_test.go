package interfaces

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

func TestKnownIssueCellRemovalInterruptsAnExport(t *testing.T) {
	t.Parallel()
	directory, path := t.TempDir(), filepath.Join(t.TempDir(), "input.jsonl")
	region := devtest.Start(t, devcluster.Config{DataDirectory: directory})
	var lines []byte
	for i := range 60_000 { // The export exceeds what gRPC and the pipe buffer.
		lines = fmt.Appendf(lines, "{\"key\":\"%01000d\"}\n", i)
	}
	require.NoError(t, os.WriteFile(path, lines, 0o600))
	region.RequireCLI("bucket", "import", "acme/photos", path)

	var stderr strings.Builder
	export := region.NewCommand(t.Context(), "bucket", "export", "acme/photos", "-")
	export.Stderr = &stderr
	output, err := export.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, export.Start())
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)

	cell := region.NewClient().Locate("acme", "photos").String()
	hasNoReplica := func() bool {
		replicas, _ := filepath.Glob(filepath.Join(directory, "*", "replicas", cell+".*"))
		return len(replicas) == 0
	}
	require.False(t, hasNoReplica())
	region.RequireCLI("cell", "remove", cell)
	require.Eventually(t, hasNoReplica, devtest.Timeout, 10*time.Millisecond)

	_, err = io.Copy(io.Discard, output)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "export-interrupted-by-removal",
		export.Wait() != nil && strings.Contains(stderr.String(), "the replica has stopped"))
}
