package verification

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func TestPreviousReleaseRefusesANodeWhoseCellHasLeftItsProtocol(t *testing.T) {
	t.Parallel()
	binary, node := getPreviousBinary(t), devtest.Start(t, devcluster.Config{}).Nodes[0]
	require.Eventually(t, func() bool {
		identity, _ := os.ReadFile(filepath.Join(node.DataDirectory, "identity.0"))
		return bytes.Contains(identity, []byte(`"format_version":5`))
	}, devtest.Timeout, 100*time.Millisecond)
	node.Stop()

	ctx, cancel := context.WithTimeout(t.Context(), devtest.Timeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, binary, node.Command[1:]...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "run a newer cellindex")
}
