package maintenance

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRollingRestartScriptFailsWithItsPlan(t *testing.T) {
	page, err := os.ReadFile("../../docs/operating/maintenance.md")
	require.NoError(t, err)
	script := regexp.MustCompile("(?s)## Rolling restart.*?```(?:ba)?sh\n(.*?)```").FindSubmatch(page)[1]
	const stubs = "cellindex() { return 3; }; jq() { cat; }\n"
	command := exec.CommandContext(t.Context(), "bash", "-c", stubs+string(script))
	require.Error(t, command.Run())
	require.Equal(t, 3, command.ProcessState.ExitCode())
}

func TestCellLimitOfZeroIsAppliedOrRefused(t *testing.T) {
	s := startIdleScenario(t)
	initial := s.RequireCLI("automation", "cell-limits")
	require.NotEqual(t, initial, s.RequireCLI("automation", "cell-limits", "--calls-per-second", "9000"))
	require.Equal(t, initial, s.RequireCLI("automation", "cell-limits", "--calls-per-second", "0"))
	require.Equal(t, 2, s.RunCLI("automation", "cell-limits", "--records", "0").ExitCode)
}
