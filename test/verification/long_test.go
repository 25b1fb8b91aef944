//go:build long

package verification

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/verify/check"
	"github.com/vokara/cellindex/internal/testing/verify/faults"
)

func TestEveryFault(t *testing.T) {
	requireNoViolation(t, faults.ListKinds(), "--duration=3m", "--tls")
}

// edit replaces text that occurs once in a file of the repository.
type edit struct {
	path, original, replacement string
}

// buildWithEdits builds cellindex with an overlay, so no planted bug exists in the tree.
func buildWithEdits(t *testing.T, edits []edit) (binary string) {
	directory, replacements := t.TempDir(), map[string]string{}
	for i, change := range edits {
		path, err := filepath.Abs(filepath.Join("../..", change.path))
		require.NoError(t, err)
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), change.original), "occurrences of %q in %s", change.original, change.path)
		replacements[path] = filepath.Join(directory, fmt.Sprint(i, ".go"))
		require.NoError(t, os.WriteFile(replacements[path], []byte(strings.Replace(string(source), change.original, change.replacement, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replacements})
	require.NoError(t, err)
	binary, overlayFile := filepath.Join(directory, "cellindex"), filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayFile, overlay, 0o600))
	output, err := exec.Command("go", "build", "-overlay", overlayFile, "-o", binary, "../../cmd/cellindex").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binary
}

func TestVerifyFindsPlantedBugs(t *testing.T) {
	for _, bug := range []struct {
		name     string
		edits    []edit
		faults   string
		expected check.Guarantee
	}{
		{"SkippedSync", []edit{
			{"internal/storage/raftlog/segment.go", "s.file.SyncData()", "error(nil)"},
		}, "power-loss", check.Durability},
		{"ReadWithoutConfirmation", []edit{
			{"internal/cell/read.go", "l.getReplica().ConfirmRead(term.Term, unconfirmed.completeList)", "unconfirmed.completeList(nil)"},
		}, "pause,partition", check.Linearizability},
		{"RetryAppliedTwice", []edit{
			{"internal/cell/mutation.go", "found || err != nil", "found && err != nil"},
		}, "kill", check.ExactlyOnce},
		{"RejectedLocationLeaked", []edit{
			{"internal/cell/index/evaluator.go", "bucket.discardOfferedLocation(request)", ""},
		}, "kill", check.Durability},
	} {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			result, err := runVerify(t, buildWithEdits(t, bug.edits), "--nodes=3", "--duration=30s", "--faults", bug.faults)
			require.Error(t, err)
			violationCounts := map[check.Guarantee]int{}
			for _, violation := range result.Violations {
				violationCounts[violation.Guarantee]++
			}
			t.Logf("faults: %v; violations: %v", result.FaultCounts, violationCounts)
			require.Positive(t, violationCounts[bug.expected])
		})
	}
}
