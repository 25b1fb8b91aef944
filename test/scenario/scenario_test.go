//go:build linux

// Package scenario tests "cellindex scenario" on loopback addresses, of which only Linux has several.
package scenario

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/scenario"
)

// localExecHook takes the arguments of ssh, and runs the command on this machine.
const localExecHook = `sh -c 'exec sh -c "$2"' hook`

func TestMain(m *testing.M) { devtest.Main(m) }

type outcome struct {
	exitCode int
	stderr   string
	// rows is keyed by "SCENARIO: ACTION: MEASURE".
	rows map[string]scenario.Row
}

func runCommand(t *testing.T, arguments ...string) outcome {
	command := exec.Command(devtest.GetBinary(t), append([]string{"scenario", "--output=json"}, arguments...)...)
	var stderr strings.Builder
	command.Stderr = &stderr
	output, _ := command.Output()
	t.Logf("%s%s", output, &stderr)
	var report scenario.Report
	require.NoError(t, json.Unmarshal(output, &report))
	result := outcome{command.ProcessState.ExitCode(), stderr.String(), map[string]scenario.Row{}}
	for _, row := range report {
		result.rows[fmt.Sprintf("%s: %s: %s", row.Scenario, row.Action, row.Measure)] = row
	}
	return result
}

// runScenarios also requires that the run stops its nodes, and that its files give the same report.
func runScenarios(t *testing.T, arguments ...string) outcome {
	t.Parallel()
	const port = "17001"
	directory, subnet := t.TempDir(), fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
	hostsFile, resultsDirectory := filepath.Join(directory, "hosts"), filepath.Join(directory, "user's results")
	hosts := fmt.Sprintf("%[1]s1 data a\n%[1]s2 data b\n%[1]s3 data c\n%[1]s4 generator\n%[1]s5 generator\n", subnet)
	require.NoError(t, os.WriteFile(hostsFile, []byte(hosts), 0o600))
	for i := range arguments {
		arguments[i] = strings.ReplaceAll(arguments[i], "DATA_DIR", filepath.Join(directory, "data"))
	}
	result := runCommand(t, append([]string{
		"run", "testdata/layout.yaml", "--hosts", hostsFile, "--port", port,
		"--data-dir", filepath.Join(directory, "data"), "--results-dir", resultsDirectory,
	}, arguments...)...)

	_, err := net.Dial("tcp", subnet+"1:"+port)
	require.Error(t, err)
	require.Equal(t, result.rows, runCommand(t, "report", resultsDirectory).rows)
	return result
}

func TestRunContinuesThroughAKilledLeaderAndAPowerLoss(t *testing.T) {
	result := runScenarios(t, "faults")
	require.Zero(t, result.exitCode)
	require.Contains(t, result.rows, "faults: kill leader:standard-0/bucket-0 at 1s: seconds")
	for _, name := range []string{
		"power-loss all at 8s: recovery_seconds", "load: history_violations", "audit: completed",
	} {
		require.Equal(t, scenario.Passed, result.rows["faults: "+name].Verdict, name)
	}
}

func TestRunThroughAnExecHookReportsMissedLimitsAndOmittedSteps(t *testing.T) {
	result := runScenarios(t, "--exec-hook", localExecHook)
	require.Equal(t, 1, result.exitCode)
	require.NotContains(t, result.rows, "faults: load: history_violations", "it needs a fault hook")
	require.Equal(t, scenario.Passed, result.rows["limits: load: history_violations"].Verdict)
	require.Equal(t, scenario.Failed, result.rows["limits: load: calls_per_second"].Verdict)
	require.Equal(t, scenario.TargetMissed, result.rows["limits: load: p99_ms"].Verdict)
	require.Contains(t, result.rows["failing-step: bucket usage: completed"].Detail, "exit code is 1, expected 0")
	require.Equal(t, "not run", result.rows["failing-step: : completed"].Value)
}

func TestRunEndsIfItsFaultHookFails(t *testing.T) {
	result := runScenarios(t, "faults", "--fault-hook", `sh -c 'echo "no $1 for $# arguments" >&2; exit 1' hook`)
	require.Equal(t, 1, result.exitCode)
	require.Contains(t, result.stderr, "inject power-loss: exit status 1: no power-loss for 4 arguments")
	require.Equal(t, scenario.Failed, result.rows["faults: load: completed"].Verdict)
}

func TestNodeThatExitsDuringALoadFailsOnlyThatScenario(t *testing.T) {
	const killingHook = `sh -c 'test "$1" != slow-disk || kill -KILL "$(cat "DATA_DIR/$2/server.pid")"' hook`
	result := runScenarios(t, "slow-disk", "limits", "--fault-hook", killingHook)
	require.Contains(t, result.rows["slow-disk: load: completed"].Detail, "the server has exited")
	require.Equal(t, scenario.Passed, result.rows["limits: load: history_violations"].Verdict)
}
