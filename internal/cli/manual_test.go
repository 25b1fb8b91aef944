package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern = regexp.MustCompile("(?s)```(\\w*)\n(.*?)```")
	codeSpanPattern  = regexp.MustCompile("`([^`]+)`")
	// commandLinePattern ends at a comment, a pipe or the next command.
	commandLinePattern = regexp.MustCompile(`(?m)(?:^|[ (/'"])cellindex ((?:\\\n|\\\||[^\n#|;&)'"])+)`)
	commandNamePattern = regexp.MustCompile(`^[a-z][a-z\\|-]*$`)
	flagPattern        = regexp.MustCompile(`(?:^|[\s\[])--([a-z][a-z0-9-]*)`)
)

func newCompleteRootCommand() *cobra.Command {
	root := newRootCommand(&environment{})
	root.InitDefaultHelpCmd()
	root.InitDefaultCompletionCmd()
	return root
}

func findSubcommand(parent *cobra.Command, name string) *cobra.Command {
	for _, child := range parent.Commands() {
		if child.Name() == name {
			return child
		}
	}
	return nil
}

// listUnknownNames returns the subcommands and flags in words that command lacks. A word can list
// alternative subcommands, as in a table of Markdown.
func listUnknownNames(command *cobra.Command, words []string) (unknown []string) {
	if len(words) > 0 && command.HasSubCommands() && commandNamePattern.MatchString(words[0]) {
		for name := range strings.SplitSeq(words[0], `\|`) {
			if child := findSubcommand(command, name); child != nil {
				unknown = append(unknown, listUnknownNames(child, words[1:])...)
			} else {
				unknown = append(unknown, command.CommandPath()+" "+name)
			}
		}
		return unknown
	}
	for _, match := range flagPattern.FindAllStringSubmatch(strings.Join(words, " "), -1) {
		if match[1] != "help" && command.Flag(match[1]) == nil {
			unknown = append(unknown, command.CommandPath()+" --"+match[1])
		}
	}
	return unknown
}

func listUnknownNamesInScript(root *cobra.Command, script string) (unknown []string) {
	for _, match := range commandLinePattern.FindAllStringSubmatch(script, -1) {
		unknown = append(unknown, listUnknownNames(root, strings.Fields(match[1]))...)
	}
	return unknown
}

// listUnknownNamesInPage accepts a flag without a command if any command has it, or if otherSource quotes its name.
func listUnknownNamesInPage(root *cobra.Command, page, otherSource string) (unknown []string) {
	for _, match := range codeBlockPattern.FindAllStringSubmatch(page, -1) {
		unknown = append(unknown, listUnknownNamesInScript(root, match[2])...)
	}
	for _, match := range codeSpanPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(page, ""), -1) {
		switch words := strings.Fields(match[1]); {
		case len(words) == 0:
		case findSubcommand(root, words[0]) != nil:
			unknown = append(unknown, listUnknownNames(root, words)...)
		case strings.HasPrefix(words[0], "--"):
			for _, flag := range flagPattern.FindAllStringSubmatch(match[1], -1) {
				isKnown := flag[1] == "help" || definesFlag(root, flag[1], isAnyFlag)
				if !isKnown && !strings.Contains(otherSource, fmt.Sprintf("%q", flag[1])) {
					unknown = append(unknown, "--"+flag[1])
				}
			}
		default:
			unknown = append(unknown, listUnknownNamesInScript(root, strings.Join(words, " "))...)
		}
	}
	return unknown
}

func readRepositoryFiles(t *testing.T, patterns ...string) map[string]string {
	contentByPath := map[string]string{}
	for _, pattern := range patterns {
		paths, err := filepath.Glob(filepath.Join("../..", pattern))
		require.NoError(t, err)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			contentByPath[path] = string(content)
		}
	}
	require.NotEmpty(t, contentByPath, "files that match %v", patterns)
	return contentByPath
}

func TestManualNamesOnlyExistingCommandsAndFlags(t *testing.T) {
	root, gatewaySource := newCompleteRootCommand(), ""
	for _, content := range readRepositoryFiles(t, "examples/s3gateway/main.go") {
		gatewaySource += content
	}
	for path, page := range readRepositoryFiles(t, "README.md", "docs/*/*.md", "examples/*/README.md") {
		assert.Empty(t, listUnknownNamesInPage(root, page, gatewaySource), path)
	}
}

func TestHelpExamplesNameOnlyExistingCommandsAndFlags(t *testing.T) {
	root := newCompleteRootCommand()
	for pending := []*cobra.Command{root}; len(pending) > 0; {
		command := pending[0]
		pending = slices.Concat(pending[1:], command.Commands())
		assert.Empty(t, listUnknownNamesInScript(root, command.Example), command.CommandPath())
	}
}

func TestManualCheckFindsEachKindOfUnknownName(t *testing.T) {
	const page = "`cell recover\\|revive`, `status\n--cells`, `--dry-run --wet-run`, " +
		"`--credentials`, `rclone --fast`\n" +
		"```sh\nbin/cellindex init --cells 3 \\\n  --racks 3 | head --lines 1\ncellindex start\n```"
	require.Equal(t,
		[]string{
			"cellindex init --racks", "cellindex start", "cellindex cell revive",
			"cellindex status --cells", "--wet-run",
		},
		listUnknownNamesInPage(newCompleteRootCommand(), page, `"credentials"`))
}
