// Package devtest starts regions of real processes for tests. A package that uses
// it calls Main from its TestMain.
package devtest

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

// Timeout limits each wait. It is generous, because tests assert no elapsed times.
const Timeout = 2 * time.Minute

// buildBinary is set by Main.
var buildBinary func() (path string, err error)

// Main runs the tests. The first one to need the binary builds it from the
// working tree, without the race detector unless GOFLAGS asks for it.
// DEVTEST_BINARY, if it is set, is the absolute path of a binary to use instead.
func Main(m *testing.M) {
	directory, err := os.MkdirTemp("", "cellindex-test-")
	defer os.RemoveAll(directory)
	buildBinary = sync.OnceValues(func() (string, error) {
		if path := os.Getenv("DEVTEST_BINARY"); path != "" {
			return path, nil
		}
		if err != nil {
			return "", err
		}
		path := filepath.Join(directory, "cellindex")
		build := exec.Command("go", "build", "-o", path, "github.com/vokara/cellindex/cmd/cellindex")
		output, err := build.CombinedOutput()
		if err != nil {
			return "", fmt.Errorf("build cellindex: %w: %s", err, output)
		}
		return path, nil
	})
	m.Run()
}

// GetBinary returns the path of the cellindex executable.
func GetBinary(t testing.TB) string {
	require.NotNil(t, buildBinary, "TestMain must call devtest.Main")
	path, err := buildBinary()
	require.NoError(t, err)
	return path
}

// Region is a region whose helper methods fail the test on an error.
type Region struct {
	*devcluster.Region
	t testing.TB
}

// Start runs a region until the test ends, and logs its processes' last lines if
// the test fails. The zero Config selects 3 nodes, 3 racks, 2 cells, free ports,
// a temporary directory and a garbage grace period of 1 ms.
func Start(t testing.TB, config devcluster.Config) *Region {
	t.Helper()
	config.Binary, config.DataDirectory = cmp.Or(config.Binary, GetBinary(t)), cmp.Or(config.DataDirectory, t.TempDir())
	config.NodeCount = cmp.Or(config.NodeCount, 3)
	config.RackCount = cmp.Or(config.RackCount, 3)
	config.CellCount = cmp.Or(config.CellCount, 2)
	config.GarbageGracePeriod = cmp.Or(config.GarbageGracePeriod, time.Millisecond)
	config.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	region, err := devcluster.Start(ctx, config)
	require.NoError(t, err)
	t.Cleanup(func() {
		for _, process := range region.Processes() {
			if t.Failed() {
				t.Logf("log of %s ends with:\n%s", process.Name, process.ReadLogTail())
			}
			process.Kill()
		}
		region.Stop()
	})
	return &Region{region, t}
}

// NewClient returns a client that is closed when the test ends.
func (r *Region) NewClient() *client.Client {
	r.t.Helper()
	config := r.ClientConfig()
	config.CallTimeout = client.MaxCommitTimeout
	connected, err := client.New(r.t.Context(), config)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { connected.Close() })
	return connected
}

// Result is the outcome of a command.
type Result = devcluster.CommandResult

// RunCLI runs a cellindex command against the region.
func (r *Region) RunCLI(arguments ...string) Result {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), Timeout)
	defer cancel()
	result, err := r.RunCommand(ctx, arguments...)
	require.GreaterOrEqual(r.t, result.ExitCode, 0, "%v", err)
	return result
}

// RequireCLI returns the standard output of a command that must succeed.
func (r *Region) RequireCLI(arguments ...string) string {
	r.t.Helper()
	result := r.RunCLI(arguments...)
	require.Zero(r.t, result.ExitCode, "cellindex %v: %s", arguments, result.Stderr)
	return result.Stdout
}

// WaitUntil returns the first status that satisfies condition.
func (r *Region) WaitUntil(condition func(*cellindexv1.RegionStatus) bool) *cellindexv1.RegionStatus {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), Timeout)
	defer cancel()
	status, err := r.WaitForStatus(ctx, condition)
	require.NoError(r.t, err)
	return status
}

// WaitForCell returns the status of a data or control cell once it serves.
func (r *Region) WaitForCell(id routing.CellID) (found *cellindexv1.CellStatus) {
	r.t.Helper()
	r.WaitUntil(func(status *cellindexv1.RegionStatus) bool {
		found = devcluster.FindCell(status, id.String())
		return found.GetServing()
	})
	return found
}
