package verification

import (
	"flag"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/verify/blastradius"
)

// The build tag "long" raises the default.
var dataSize = flag.String("data-size", "96MiB", "data that the largest cases write")

func TestBlastRadius(t *testing.T) {
	t.Parallel()
	for _, name := range blastradius.ListNames() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			command := exec.CommandContext(t.Context(), devtest.GetBinary(t),
				"verify", "blast-radius", "--cases", name, "--data-size", *dataSize, "--data-dir", t.TempDir())
			command.Stdout, command.Stderr = t.Output(), t.Output()
			require.NoError(t, command.Run())
		})
	}
}
