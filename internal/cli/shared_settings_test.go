package cli

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
)

func TestSharedSettingSelectsNothingInAnotherCommand(t *testing.T) {
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		for _, name := range sharedSettings {
			if flag := command.Flag(name); flag != nil && isSetting(command, flag) {
				assert.NotContains(t, []string{"bool", "stringSlice"}, flag.Value.Type(),
					"--%s of %s", name, command.CommandPath())
			}
		}
		for _, child := range command.Commands() {
			checkCommand(child)
		}
	}
	checkCommand(newRootCommand(&environment{}))
}
