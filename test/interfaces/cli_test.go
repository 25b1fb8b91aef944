package interfaces

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/vokara/cellindex/internal/devcluster"
	"github.com/vokara/cellindex/internal/devcluster/devtest"
)

func TestDataCommands(t *testing.T) {
	started := devtest.Start(t, devcluster.Config{TLS: true})
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(environment *testscript.Env) error {
			environment.Setenv("PATH", filepath.Dir(devtest.GetBinary(t)))
			environment.Setenv("CELLINDEX_ENDPOINTS", strings.Join(started.Endpoints(), ","))
			environment.Setenv("CELLINDEX_CERTS_DIR", started.CertsDirectory)
			return nil
		},
	})
}
