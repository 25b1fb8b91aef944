// Package shelltest passes printed commands through a real shell.
package shelltest

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	printableFragments = strings.Split(
		`a|Z|0|-|--|--confirm|=|~|#|!|!!|*|?|[a]|{a,b}| |'|"|\|\'|$|$'|$HOME|${x}|%s|;|&|`+
			"<|>x|(|)|$(touch x)|`touch x`|; touch x|'; touch x; '|é|日本|\ufffd|\u00a0|\u202e|\u2028|\U000e0001", "|")
	controlFragments = []string{"/", "|", "\n", "\r", "\t", "\x1b[2J", "\x7f", "\u009b", "\x01"}
)

// GenerateAccount returns a valid account name that consists of shell syntax.
func GenerateAccount(random *rand.Rand) string { return joinFragments(random, printableFragments) }

// GenerateKey returns a valid object key that consists of shell syntax and control characters.
func GenerateKey(random *rand.Rand) string {
	return joinFragments(random, append(controlFragments, printableFragments...))
}

func joinFragments(random *rand.Rand, fragments []string) string {
	var text strings.Builder
	for range 1 + random.IntN(6) {
		text.WriteString(fragments[random.IntN(len(fragments))])
	}
	return text.String()
}

// ReadArguments executes commandLine with the program shellName, and returns the arguments that cellindex receives.
// It fails the test if the shell reports an error or creates a file.
func ReadArguments(t *testing.T, shellName, commandLine string) []string {
	t.Helper()
	command := exec.Command(shellName, "-c", `cellindex() { printf '%s\0' "$@"; }; `+commandLine)
	command.Dir = t.TempDir()
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s: %s", commandLine, output)
	createdFiles, err := os.ReadDir(command.Dir)
	require.NoError(t, err)
	require.Empty(t, createdFiles, "files created by %s", commandLine)
	return strings.Split(strings.TrimSuffix(string(output), "\x00"), "\x00")
}
