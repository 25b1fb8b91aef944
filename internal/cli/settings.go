package cli

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/vokara/cellindex/internal/base/textfile"
)

const (
	configFlag = "config"
	// commandLineOnly annotates a flag that no variable or file may set.
	commandLineOnly = "command-line-only"
)

// A setting is a flag that a variable or the configuration file may set. Every other
// flag decides what one invocation does, so an inherited value would change the
// meaning of a command, or of its exit code.
var (
	// configurableCommands are the long-running processes, whose flags are all settings.
	configurableCommands = []string{
		"cellindex node start",
		"cellindex router start",
		"cellindex dev",
		"cellindex bench",
	}
	// sharedSettings are settings in each command that has them, like the global flags.
	sharedSettings = []string{
		"wait-timeout", "ca-dir", "validity", "cells", "replicas", "shards-per-account", "garbage-grace-period",
	}
)

// restrictToCommandLine makes command ignore variables and keys for these flags, which
// are safe to omit. A node's own "rack" must not add that rack to a drain, nor a stale
// variable confirm a loss of data.
func restrictToCommandLine(command *cobra.Command, names ...string) {
	for _, name := range names {
		command.Flag(name).Annotations = map[string][]string{commandLineOnly: {}}
	}
}

func isSetting(command *cobra.Command, flag *pflag.Flag) bool {
	isShared := command.Root().PersistentFlags().Lookup(flag.Name) != nil || slices.Contains(sharedSettings, flag.Name)
	isConfigurable := slices.Contains(configurableCommands, command.CommandPath())
	return (isShared || isConfigurable) && !ignoresSettings(flag)
}

// ignoresSettings includes the hidden flags, which inject faults.
func ignoresSettings(flag *pflag.Flag) bool {
	return flag.Hidden || flag.Annotations[commandLineOnly] != nil
}

// applySetting calls set if flag is a setting that the command line left unset. It
// rejects a value that no command accepts: ignoring "dry-run" would apply a change.
func applySetting(command *cobra.Command, flag *pflag.Flag, set func() error) error {
	switch {
	case flag == nil || flag.Changed || ignoresSettings(flag):
		return nil
	case isSetting(command, flag):
		return set()
	case definesFlag(command.Root(), flag.Name, isSetting):
		return nil
	}
	return fmt.Errorf("--%s is accepted only on the command line", flag.Name)
}

// applySettings fills the flags that the command line left unset, first from
// environment variables and then from the configuration file.
func applySettings(command *cobra.Command) error {
	flags := command.Flags()
	if err := applyVariables(command); err != nil {
		return err
	}
	path, _ := flags.GetString(configFlag)
	if path == "" {
		return nil
	}
	var settings map[string]yaml.Node
	if err := textfile.DecodeYAML(path, &settings); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		value := settings[key]
		if key == configFlag || !definesFlag(command.Root(), key, isAnyFlag) {
			return fmt.Errorf("%s: line %d: unknown key %q, expected a flag name such as data-dir",
				path, value.Line, key)
		}
		// A key that belongs to another command is skipped, so that one file
		// can serve a node and the commands that inspect it.
		flag := flags.Lookup(key)
		err := applySetting(command, flag, func() error { return setFlagFromYAML(flags, flag, &value) })
		if err != nil {
			return fmt.Errorf("%s: line %d: key %q: %w", path, value.Line, key, err)
		}
	}
	return nil
}

// addressListFlags excludes --accounts, because an account's name may begin or end with a space.
var addressListFlags = []string{"endpoints", "join", "hosts"}

// trimAddresses removes the spaces around the elements of a list such as "a:1, b:2".
func trimAddresses(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		if list, isList := flag.Value.(pflag.SliceValue); isList && slices.Contains(addressListFlags, flag.Name) {
			addresses := list.GetSlice()
			for i, address := range addresses {
				addresses[i] = strings.TrimSpace(address)
			}
			err = errors.Join(err, list.Replace(addresses))
		}
	})
	return err
}

func applyVariables(command *cobra.Command) (err error) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		variable := "CELLINDEX_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		value := os.Getenv(variable)
		if value == "" {
			return
		}
		setErr := applySetting(command, flag, func() error { return command.Flags().Set(flag.Name, value) })
		if setErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", variable, setErr))
		}
	})
	return err
}

// definesFlag reports whether command or a descendant has a matching flag called name.
func definesFlag(command *cobra.Command, name string, matches func(*cobra.Command, *pflag.Flag) bool) bool {
	if flag := command.Flag(name); flag != nil && matches(command, flag) {
		return true
	}
	return slices.ContainsFunc(command.Commands(), func(child *cobra.Command) bool {
		return definesFlag(child, name, matches)
	})
}

func isAnyFlag(*cobra.Command, *pflag.Flag) bool { return true }

func setFlagFromYAML(flags *pflag.FlagSet, flag *pflag.Flag, value *yaml.Node) error {
	items := []*yaml.Node{value}
	if _, isList := flag.Value.(pflag.SliceValue); isList && value.Kind == yaml.SequenceNode {
		items = value.Content
	}
	for _, item := range items {
		var text *string
		if err := item.Decode(&text); err != nil || text == nil {
			return fmt.Errorf("value has type %s, expected %s", item.ShortTag(), flag.Value.Type())
		}
		if err := flags.Set(flag.Name, *text); err != nil {
			return err
		}
	}
	return nil
}
