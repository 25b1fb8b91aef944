package cli

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/rpc/security"
)

func writeSettingsFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "cellindex.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestSettingsPrecedence(t *testing.T) {
	t.Setenv("CELLINDEX_CONFIG", writeSettingsFile(t,
		"\ufeffendpoints: [a:1, b:2]\r\nlog-format: text\r\noutput: table\r\nca-dir: used-by-another-command\r\n"))
	t.Setenv("CELLINDEX_LOG_FORMAT", "json")
	t.Setenv("CELLINDEX_OUTPUT", "table")
	env := &environment{stdout: io.Discard, stderr: io.Discard}
	root := newRootCommand(env)
	root.SetArgs([]string{"version", "--output", "json"})

	require.NoError(t, root.Execute())
	require.Equal(t, []string{"a:1", "b:2"}, env.endpoints)
	require.Equal(t, "json", env.logFormat)
	require.Equal(t, "json", env.outputFormat)
}

func TestSpacesAroundAddressesAreIgnored(t *testing.T) {
	for _, arguments := range [][]string{
		{"--endpoints", "a:1, b:2 ,\tc:3"},
		{"--config", writeSettingsFile(t, "endpoints: a:1, b:2, c:3\n")},
	} {
		env := &environment{stdout: io.Discard, stderr: io.Discard}
		root := newRootCommand(env)
		root.SetArgs(append(arguments, "version"))
		require.NoError(t, root.Execute())
		require.Equal(t, []string{"a:1", "b:2", "c:3"}, env.endpoints)
	}
}

func TestAccountOfACertificateKeepsItsSpaces(t *testing.T) {
	authority, directory := t.TempDir(), t.TempDir()
	for _, arguments := range [][]string{
		{"cert", "create-ca", authority},
		{"cert", "issue", directory, "--ca-dir", authority, "--role", "frontend", "--name", "a", "--accounts", "acme "},
	} {
		require.Zero(t, Run(t.Context(), arguments, io.Discard, t.Output()))
	}
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, "tls.crt"), filepath.Join(directory, "tls.key"))
	require.NoError(t, err)
	identity := security.IdentifyConnection(&tls.ConnectionState{
		PeerCertificates: []*x509.Certificate{pair.Leaf}, VerifiedChains: [][]*x509.Certificate{{pair.Leaf}},
	})
	require.NoError(t, identity.AuthorizeAccount("acme "))
	require.Error(t, identity.AuthorizeAccount("acme"))
}

func TestSettingsErrorsNameTheirCause(t *testing.T) {
	for content, expected := range map[string]string{
		"output: json\nendpoint: a:1":       `line 2: unknown key "endpoint"`,
		"output: xml":                       "expected table or json",
		"output: [json]":                    `key "output": value has type !!seq`,
		"certs-dir:":                        `key "certs-dir": value has type !!null`,
		"output: json\noutput: table":       "already defined",
		"output: json\n---\ninsecure: true": "more than one YAML document",
	} {
		var stderr bytes.Buffer
		code := Run(t.Context(), []string{"version", "--config", writeSettingsFile(t, content)}, io.Discard, &stderr)
		require.Equal(t, int(exitUsage), code)
		require.Contains(t, stderr.String(), expected)
	}
}

func TestOnlyTheCommandLineConfirmsARecovery(t *testing.T) {
	t.Setenv("CELLINDEX_DISCARD", "node-1,node-2")
	env := &environment{}
	for _, command := range []*cobra.Command{newCellRecoverCommand(env), newCellRecreateCommand(env)} {
		require.NoError(t, applySettings(command))
		require.False(t, command.Flags().Changed("discard"), command.Name())
	}
}

func TestSettingsCannotChangeWhatACommandDoes(t *testing.T) {
	for commandLine, flag := range map[string]string{
		"maintenance begin node-1": "dry-run",
		"maintenance begin node-2": "help",
		"maintenance end node-1":   "no-wait",
		"node remove node-1":       "cancel",
		"cell add":                 "count",
		"object delete a/b/c":      "version-id",
	} {
		t.Run(commandLine, func(t *testing.T) {
			requireRejection := func(arguments ...string) {
				var stderr bytes.Buffer
				code := Run(t.Context(), append(strings.Fields(commandLine), arguments...), io.Discard, &stderr)
				require.Equal(t, int(exitUsage), code)
				require.Contains(t, stderr.String(), "--"+flag+" is accepted only on the command line")
			}
			// The invalid endpoint keeps a command that passes the check from connecting.
			t.Setenv("CELLINDEX_ENDPOINTS", "invalid")
			requireRejection("--config", writeSettingsFile(t, flag+": 1"))
			t.Setenv("CELLINDEX_"+strings.ToUpper(strings.ReplaceAll(flag, "-", "_")), "1")
			requireRejection()
		})
	}
}

func TestSettingsOfANodeInjectNoFaultAndSelectNoRack(t *testing.T) {
	t.Setenv("CELLINDEX_INJECT_FAULTS", "rules.json")
	t.Setenv("CELLINDEX_RACK", "rack-1")
	for commandLine, expected := range map[string][]string{"node start": {"rack"}, "node drain": nil} {
		command, _, err := newRootCommand(&environment{}).Find(strings.Fields(commandLine))
		require.NoError(t, err)
		require.NoError(t, applySettings(command))
		var actual []string
		command.Flags().Visit(func(flag *pflag.Flag) { actual = append(actual, flag.Name) })
		require.Equal(t, expected, actual, commandLine)
	}
}

func TestEmptyConditionIsNotTreatedAsAbsent(t *testing.T) {
	for _, commandLine := range []string{
		"object delete a/b/c --if-match=", "object delete a/b/c --version-id=", "object put a/b/c --if-none-match=",
	} {
		var stderr bytes.Buffer
		code := Run(t.Context(), strings.Fields(commandLine+" --endpoints invalid"), io.Discard, &stderr)
		require.Equal(t, int(exitUsage), code, commandLine)
		require.Contains(t, stderr.String(), "expected a value that is not empty", commandLine)
	}
}
