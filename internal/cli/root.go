// Package cli implements the cellindex command line, one file per subcommand.
package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

// Main runs the command in os.Args and returns its exit code. The first SIGINT
// or SIGTERM cancels the command's context, and a second one ends the process.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return Run(ctx, os.Args[1:], os.Stdout, os.Stderr)
}

// Run runs one command and returns its exit code.
func Run(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	stderr = terminalWriter{stderr}
	env := &environment{stdout: stdout, stderr: stderr}
	root := newRootCommand(env)
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return int(exitSuccess)
	}
	code := classifyError(err)
	if !env.usageAccepted {
		code = exitUsage
	}
	fmt.Fprintf(stderr, "Error: %v\n", err)
	if code == exitUsage {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
	}
	return int(code)
}

func newRootCommand(env *environment) *cobra.Command {
	root := newGroupCommand(
		"cellindex",
		"Run and operate a cell-partitioned object metadata index",
		newCommands(env)...,
	)
	root.Long = root.Short + `.

The global flags and those of a node or router can also be set by a CELLINDEX_*
environment variable (--data-dir by CELLINDEX_DATA_DIR) or by a key of the YAML
file that --config names. A flag overrides a variable, and a variable overrides
the file. Flags such as --dry-run and --cancel come from the command line only.

Exit codes: 0 success, 1 error, 2 invalid usage, 3 refused, 4 wait timeout`
	root.Example = `  cellindex dev
  cellindex bucket create acme/photos
  cellindex status --endpoints 127.0.0.1:7001`
	root.SilenceErrors, root.SilenceUsage = true, true
	env.addFlags(root.PersistentFlags())
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if err := applySettings(command); err != nil {
			return err
		}
		if err := trimAddresses(command.Flags()); err != nil {
			return err
		}
		if err := command.ValidateRequiredFlags(); err != nil {
			return err
		}
		if err := command.ValidateFlagGroups(); err != nil {
			return err
		}
		env.usageAccepted = true
		if !usesCertificates(command) {
			env.certsDirectory = ""
		}
		return env.initialize()
	}
	return root
}

// usesCertificates is false for the commands that must work before --certs-dir exists.
func usesCertificates(command *cobra.Command) bool {
	names := strings.Fields(command.CommandPath())
	return len(names) > 1 && !slices.Contains([]string{"cert", "completion", "help", "version"}, names[1])
}

// newGroupCommand returns a command that only holds subcommands.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use:   name,
		Short: summary,
		// Without Args and RunE, cobra exits 0 for an unknown subcommand.
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	for _, subcommand := range subcommands {
		addUsageToArgumentErrors(subcommand)
	}
	command.AddCommand(subcommands...)
	return command
}

// addUsageToArgumentErrors names the expected arguments, of which cobra gives only the number.
func addUsageToArgumentErrors(command *cobra.Command) {
	validate := command.Args
	if _, expected, hasArguments := strings.Cut(command.Use, " "); hasArguments && validate != nil {
		command.Args = func(command *cobra.Command, arguments []string) error {
			if err := validate(command, arguments); err != nil {
				return fmt.Errorf("%w; expected %s", err, expected)
			}
			return nil
		}
	}
}

// requireFlags marks flags that command defines as required.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}
