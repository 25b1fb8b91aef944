//go:build long

package mutation

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/verify/check"
)

// maxRunCount allows for a bug that shows only in some schedules.
const maxRunCount = 5

func TestEveryMutantIsDetected(t *testing.T) {
	runForEachMutant(t, func(t *testing.T, m mutant) {
		if m.Verify != "" {
			m.requireViolation(t)
		} else {
			m.requireTestFailure(t)
		}
	})
}

// buildBinary compiles with an overlay, so no planted bug exists in the tree.
func (m mutant) buildBinary(t *testing.T, directory string, goCommand ...string) (binary string) {
	path, content := m.mutateSource(t)
	outputDirectory := t.TempDir()
	mutatedPath, overlayPath := filepath.Join(outputDirectory, "mutant.go"), filepath.Join(outputDirectory, "overlay")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {path: mutatedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(mutatedPath, content, 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))

	binary = filepath.Join(outputDirectory, "mutant")
	// Debug information would only slow the link.
	arguments := slices.Concat(goCommand, []string{"-ldflags=-w", "-overlay", overlayPath, "-o", binary})
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "the mutant does not compile: %s", output)
	return binary
}

func (m mutant) buildExecutable(t *testing.T) (binary string) {
	return m.buildBinary(t, filepath.Join(repositoryRoot, "cmd/cellindex"), "build")
}

var failurePattern = regexp.MustCompile(`(?m)^(--- FAIL|panic): .*`)

func (m mutant) requireTestFailure(t *testing.T) {
	directory := filepath.Join(repositoryRoot, cmp.Or(m.TestPackage, m.Package))
	command := exec.CommandContext(t.Context(), m.buildBinary(t, directory, "test", "-c", "-vet=off"),
		"-test.run", m.Tests, "-test.count", strconv.Itoa(maxRunCount), "-test.failfast", "-test.timeout=3m")
	command.Dir = directory
	command.Env = append(os.Environ(), "RAPID_NOFAILFILE=true") // The failure is expected.
	if m.UsesProcesses {
		command.Env = append(command.Env, "DEVTEST_BINARY="+m.buildExecutable(t))
	}
	output, err := command.CombinedOutput()
	failure := string(failurePattern.Find(output))
	require.NotContains(t, string(output), "no tests to run")
	require.NotEmpty(t, failure, "the mutant survived %s, whose error is %v", m.Tests, err)
	require.NotContains(t, failure, "test timed out")
	t.Logf("detected: %s", strings.TrimPrefix(failure, "--- FAIL: "))
}

func (m mutant) requireViolation(t *testing.T) {
	binary := m.buildExecutable(t)
	arguments := strings.Fields("verify --nodes=3 --cells=2 --duration=8s --rate=1000 --output=json " + m.Verify)
	violationCounts := map[check.Guarantee]int{}
	for runCount := 0; violationCounts[m.Violation] == 0; runCount++ {
		require.Less(t, runCount, maxRunCount, "the mutant survived: violations are %v", violationCounts)
		command := exec.CommandContext(t.Context(), binary, append(arguments, "--data-dir", t.TempDir())...)
		output, err := command.Output()
		var report check.Report
		require.NoError(t, json.Unmarshal(output, &report), "verify printed no report: %v", err)
		for _, violation := range report.Violations {
			violationCounts[violation.Guarantee]++
		}
		t.Logf("detected: %v", violationCounts)
	}
}
