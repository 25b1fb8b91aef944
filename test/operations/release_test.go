//go:build long

package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInstalledBinaryRunsRegionOutsideCheckout(t *testing.T) {
	checkout, err := filepath.Abs("../..")
	require.NoError(t, err)
	for name, script := range map[string]string{
		"release tarball": `make -C "$0" dist VERSION=test && ` +
			`tar -xzf "$0"/dist/cellindex-test-*.tar.gz --strip-components 1`,
		"clone": `git clone "file://$0" clone && ` +
			`GOBIN="$PWD" go -C clone install ./cmd/cellindex && rm -rf clone`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			output, err := exec.Command("sh", "-c", script, checkout).CombinedOutput()
			require.NoError(t, err, "%s", output)

			dev := exec.Command("./cellindex", "dev", "--data-dir", "data", "--base-port", "0")
			require.NoError(t, dev.Start())
			defer func() {
				require.NoError(t, dev.Process.Signal(os.Interrupt))
				require.NoError(t, dev.Wait())
			}()
			require.Eventually(t, func() bool {
				_, err := os.Stat("data/region.json")
				return err == nil
			}, 2*time.Minute, 100*time.Millisecond)
		})
	}
}
