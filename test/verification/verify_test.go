// Package verification tests "cellindex verify" and, through it, a region of real processes.
package verification

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/verify"
	"github.com/vokara/cellindex/internal/testing/verify/check"
	"github.com/vokara/cellindex/internal/testing/verify/faults"
	"github.com/vokara/cellindex/internal/testing/verify/history"
	"github.com/vokara/cellindex/internal/testing/verify/verifytest"
)

func TestMain(m *testing.M) { devtest.Main(m) }

// runVerify runs "cellindex verify", whose log becomes the test's.
func runVerify(t *testing.T, arguments ...string) (result verify.Result, err error) {
	arguments = append([]string{"verify", "--output=json", "--data-dir", t.TempDir()}, arguments...)
	command := exec.CommandContext(t.Context(), devtest.GetBinary(t), arguments...)
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, json.Unmarshal(output, &result), "verify printed no report: %v", err)
	return result, err
}

func requireNoViolation(t *testing.T, faultNames []string, arguments ...string) {
	result, err := runVerify(t, append(arguments, "--faults", strings.Join(faultNames, ","))...)
	require.Empty(t, result.Violations)
	require.NoError(t, err)
	for _, name := range faultNames {
		require.Positive(t, result.FaultCounts[faults.Kind(name)], name)
	}
	require.Positive(t, result.ChangeCount)
	t.Logf("faults: %v; calls: %+v", result.FaultCounts, result.Total)
}

func TestProcessAndNetworkFaults(t *testing.T) {
	t.Parallel()
	faultNames := []string{"kill", "pause", "partition", "one-way", "depose", "power-loss"}
	requireNoViolation(t, faultNames, "--duration=0", "--nodes=3", "--cells=2", "--rate=500")
}

func TestSlowAndPausedRegion(t *testing.T) {
	t.Parallel()
	faultNames := []string{"all-disks-slow", "all-paused", "move"}
	requireNoViolation(t, faultNames, "--duration=0", "--nodes=3", "--cells=2", "--rate=500")
}

func TestCellChangesDuringMoves(t *testing.T) {
	t.Parallel()
	faultNames := []string{"add-cell", "remove-cell", "recover-cell", "wipe", "move"}
	requireNoViolation(t, faultNames, "--duration=0", "--nodes=3", "--cells=3", "--rate=500")
}

func TestSplitsAndMergesUnderFaults(t *testing.T) {
	t.Parallel()
	faultNames := []string{"split", "merge", "move", "kill", "power-loss", "recover-cell"}
	requireNoViolation(t, faultNames, "--duration=0", "--nodes=3", "--cells=3", "--rate=500")
}

func TestCheckAcceptsOnlyADeclaredOutage(t *testing.T) {
	t.Parallel()
	region := devtest.Start(t, devcluster.Config{})
	load := verifytest.StartLoad(t, region)
	start := time.Now()
	require.NoError(t, devcluster.SignalAll(syscall.SIGSTOP, region.Nodes...))
	time.Sleep(check.DefaultMaxCallDuration + time.Second)
	require.NoError(t, devcluster.SignalAll(syscall.SIGCONT, region.Nodes...))
	period := "@" + start.Format(time.RFC3339Nano) + "/" + time.Now().Format(time.RFC3339Nano)
	recorded, err := load.Finish(t.Context())
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "history")
	require.NoError(t, recorded.Save(path))

	undeclared := region.RunCLI("verify", "check", path)
	require.Equal(t, 1, undeclared.ExitCode)
	require.Contains(t, undeclared.Stdout, check.Availability)
	require.Contains(t, region.RunCLI("verify", "check", path, "--outage", "cell-001"+period).Stdout, check.Isolation)
	region.RequireCLI("verify", "check", path, "--outage", "all"+period)
	require.Equal(t, 2, region.RunCLI("verify", "check", path, "--outage", "all@noon").ExitCode)
}

func TestRecordAndCheckAgainstRunningRegion(t *testing.T) {
	region := devtest.Start(t, devcluster.Config{TLS: true, Layout: devcluster.Layout{GarbageGracePeriod: time.Hour}})
	own, shared := filepath.Join(t.TempDir(), "own"), filepath.Join(t.TempDir(), "shared")
	region.RequireCLI("bucket", "create", "acme/photos")
	region.RequireCLI("object", "put", "acme/photos/unrelated")
	region.RequireCLI("verify", "record", own, "--duration=1s", "--seed=7")
	region.RequireCLI("verify", "record", shared, "--duration=1s", "--bucket=acme/photos")
	require.Regexp(t, `Violations: +0`, region.RequireCLI("verify", "check", own, shared, "--replicas"))
	require.Contains(t, region.RunCLI("verify", "record", shared, "--seed=7").Stderr, "expected a new seed")

	recorded, err := history.Load(own)
	require.NoError(t, err)
	for i := range recorded.Buckets {
		recorded.Buckets[i].Versions = nil
	}
	require.NoError(t, recorded.Save(own))
	result := region.RunCLI("verify", "check", own)
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "verification failed")
}
