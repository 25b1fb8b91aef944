package structure

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportsPointOneWay(t *testing.T) {
	const module, raft = "github.com/vokara/cellindex/", "go.etcd.io/raft/v3"
	const control, index, pebble = module + "internal/control", module + "internal/index", "github.com/cockroachdb/pebble/v2"
	for importer, forbidden := range map[string][]string{
		"client":              {control, raft, pebble},
		"internal/router":     {control, raft, pebble},
		"internal/callserver": {control},
		"internal/cell":       {control},
		"internal/move":       {control},
		"internal/host":       {control, index},
		"internal/replica":    {control, index},
		"internal/storage":    {index, raft},
		"internal/index":      {raft, pebble},
		"internal/placement":  {control, raft},
	} {
		output, err := exec.Command("go", "list", "-deps", module+importer).Output()
		require.NoError(t, err)
		for _, dependency := range strings.Fields(string(output)) {
			require.NotContains(t, forbidden, dependency, "dependency of %s", importer)
		}
	}
}
