package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const localHostsFile = "../../../scenarios/local.hosts"

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestEveryScenarioOfEveryLayoutIsValid(t *testing.T) {
	layoutFiles, err := filepath.Glob("../../../scenarios/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, layoutFiles)
	options := Options{HostsFile: localHostsFile, PreviousBinary: "old", FloorBinary: "floor", S3ServerBinary: "s3"}
	for _, options.LayoutFile = range layoutFiles {
		plan, err := NewPlan(options, ControlledWithFaults)
		require.NoError(t, err)
		require.Empty(t, plan.Skipped)

		// Run passes the resolved names to each host.
		hostPlan, err := NewPlan(plan.Options, Standalone)
		require.NoError(t, err)
		require.Equal(t, plan, hostPlan)
	}
}

func TestInvalidLayoutNamesItsCause(t *testing.T) {
	const header = "{cells: 1, objects: 1, rate: 1, clients: 2, scenarios: [{name: a, steps: ["
	during := func(action string) string { return "{do: load, duration: 1s, during: [" + action + "]}" }
	for _, testCase := range [][2]string{
		{"{do: explode}", `do is "explode"`},
		{"{do: load}", "duration is 0s"},
		{"{do: load, duration: 1s, clients: 1}", "at least 2 clients"},
		{"{do: load, duration: 1s, workload: absent.yaml}", "absent.yaml: no such file"},
		{"{do: audit, checks: [{measure: failed_calls}]}", "expected one of move_count, seconds"},
		{"{do: kill, nodes: 'rack:5'}", "rack:1 to rack:4"},
		{"{do: kill, nodes: 'zone:4'}", "selects no host"},
		{"{do: kill, node: all}", "field node not found"},
		{"{do: power-loss, nodes: all}", "expected it under the key during"},
		{"{do: floor, duration: 1s}", "needs --floor-binary"},
		{during("{do: power-loss, nodes: 'cell:cell-001'}"), "selects no host"},
		{during("{do: power-loss, nodes: all, checks: [{measure: recovery_seconds}]}"), "every 3m20s"},
		{during("{do: pause, nodes: all}"), "duration is 0s"},
		{during("{do: random-faults, duration: 1s}"), "interval is 0s"},
	} {
		options := Options{HostsFile: localHostsFile, LayoutFile: writeFile(t, header+testCase[0]+"]}]}")}
		_, err := NewPlan(options, ControlledWithFaults)
		require.ErrorContains(t, err, testCase[1])
	}
}

func TestHostListIsIndependentOfItsEditor(t *testing.T) {
	const clean = "a data rack-1\nb generator\n"
	for _, content := range []string{
		clean,
		"\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		strings.ReplaceAll(clean, "\n", "\r"),
		"# Hosts\n\n  a\tData  rack-1 # new\nb generator",
	} {
		hosts, err := LoadHosts(writeFile(t, content))
		require.NoError(t, err)
		require.Equal(t, Hosts{{"a", roleData, "rack-1", ""}, {"b", roleGenerator, "", ""}}, hosts)
	}
}

func TestInvalidHostListNamesItsLine(t *testing.T) {
	for content, expected := range map[string]string{
		"a data r\nA generator": "line 2: host A is listed twice",
		"a,data,r":              `line 1: found "a,data,r", expected HOST ROLE [RACK [ZONE]]`,
		"a node r":              `line 1: role is "node"`,
		"a control":             "line 1: control node a has no rack",
		"../a data r":           `line 1: host is "../a"`,
		"a:7001 data r":         `line 1: host is "a:7001"`,
		"a data r":              "no host has the role generator",
	} {
		_, err := LoadHosts(writeFile(t, content))
		require.ErrorContains(t, err, expected)
	}
}
