// Package verification tests "cellindex verify" and, through it, a region of real processes.
package verification

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/verify"
	"github.com/vokara/cellindex/internal/testing/verify/faults"
	"github.com/vokara/cellindex/internal/testing/verify/history"
)

func TestMain(m *testing.M) { devtest.Main(m) }

// runVerify runs "cellindex verify", whose log becomes the test's.
func runVerify(t *testing.T, binary string, arguments ...string) (result verify.Result, err error) {
	command := exec.CommandContext(t.Context(), binary, append([]string{"verify", "--output=json", "--data-dir", t.TempDir()}, arguments...)...)
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, json.Unmarshal(output, &result), "verify printed no report: %v", err)
	return result, err
}

func requireNoViolation(t *testing.T, faultNames []string, arguments ...string) {
	result, err := runVerify(t, devtest.GetBinary(t), append(arguments, "--faults", strings.Join(faultNames, ","))...)
	require.Empty(t, result.Violations)
	require.NoError(t, err)
	for _, name := range faultNames {
		require.Positive(t, result.FaultCounts[faults.Kind(name)], name)
	}
	t.Logf("faults: %v; calls: %+v", result.FaultCounts, result.Total)
}

func TestProcessAndNetworkFaults(t *testing.T) {
	requireNoViolation(t, []string{"kill", "pause", "partition", "one-way", "power-loss"}, "--duration=0", "--nodes=3", "--cells=2", "--rate=500")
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
