package interfaces

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func TestDataCommands(t *testing.T) {
	started := devtest.Start(t, devcluster.Config{TLS: true})
	testscript.Run(t, testscript.Params{
		Dir:  "testdata",
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"capture-id": captureVersionID},
		Setup: func(environment *testscript.Env) error {
			environment.Setenv("PATH", filepath.Dir(devtest.GetBinary(t)))
			environment.Setenv("CELLINDEX_ENDPOINTS", strings.Join(started.Endpoints(), ","))
			environment.Setenv("CELLINDEX_CERTS_DIR", started.CertsDirectory)
			return nil
		},
	})
}

// captureVersionID sets the variable arguments[0] to the version ID in the last standard output.
func captureVersionID(script *testscript.TestScript, _ bool, arguments []string) {
	script.Setenv(arguments[0], regexp.MustCompile(`[0-9a-f]{16}`).FindString(script.ReadFile("stdout")))
}
