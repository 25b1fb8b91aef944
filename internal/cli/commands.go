package cli

import "github.com/spf13/cobra"

// newCommands returns the command tree below the root.
func newCommands(env *environment) []*cobra.Command {
	return []*cobra.Command{
		// Running a region.

		// Data.

		// Operating a region.

		// Tools.
		newGroupCommand("cert", "Create a certificate authority and certificates",
			newCertCreateAuthorityCommand(env),
			newCertIssueCommand(env),
		),
		newVersionCommand(env),
	}
}
