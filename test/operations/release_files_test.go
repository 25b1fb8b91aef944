package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGatewayBuildsFromTheRelease(t *testing.T) {
	directory := t.TempDir()
	for _, command := range []*exec.Cmd{
		exec.Command("make", "-C", "../..", "dist-files", "DIST="+directory, "RELEASE=test"),
		exec.Command("go", "-C", filepath.Join(directory, "test/examples/s3gateway"), "build", "-o", os.DevNull),
	} {
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
}
