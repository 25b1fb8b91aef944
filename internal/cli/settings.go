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

// restrictToCommandLine keeps variables and files from setting these flags. A node's
// own "rack" must not add that rack to a drain, nor a stale variable confirm a loss of data.
func restrictToCommandLine(command *cobra.Command, names ...string) {
	for _, name := range names {
		command.Flag(name).Annotations = map[string][]string{commandLineOnly: {}}
	}
}

func acceptsSetting(flag *pflag.Flag) bool {
	return flag != nil && !flag.Changed && flag.Annotations[commandLineOnly] == nil
}

// applySettings fills the flags that the command line left unset, first from
// environment variables and then from the configuration file.
func applySettings(command *cobra.Command) error {
	flags := command.Flags()
	if err := applyVariables(flags); err != nil {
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
		if key == configFlag || !definesFlag(command.Root(), key) {
			return fmt.Errorf("%s: line %d: unknown key %q, expected a flag name such as data-dir", path, value.Line, key)
		}
		// A key that belongs to another command is skipped, so that one file
		// can serve a node and the commands that inspect it.
		if flag := flags.Lookup(key); acceptsSetting(flag) {
			if err := setFlagFromYAML(flags, flag, &value); err != nil {
				return fmt.Errorf("%s: line %d: key %q: %w", path, value.Line, key, err)
			}
		}
	}
	return nil
}

func applyVariables(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := "CELLINDEX_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(variable); value != "" && acceptsSetting(flag) {
			if setErr := flags.Set(flag.Name, value); setErr != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", variable, setErr))
			}
		}
	})
	return err
}

// definesFlag reports whether command or a descendant has a flag called name.
func definesFlag(command *cobra.Command, name string) bool {
	return command.Flag(name) != nil ||
		slices.ContainsFunc(command.Commands(), func(child *cobra.Command) bool { return definesFlag(child, name) })
}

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
