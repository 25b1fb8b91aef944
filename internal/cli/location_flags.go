package cli

import "github.com/spf13/cobra"

// addUnverifiedLocationsFlag adds the flag for a result whose safety the index has no evidence for.
func addUnverifiedLocationsFlag(command *cobra.Command, isAccepted *bool) {
	command.Flags().BoolVar(isAccepted, "accept-unverified-locations", false,
		"Accept locations that the index cannot verify, after checking them in the data plane")
}

// addFreedLocationsFlag adds the flag for a result against which the index has evidence.
func addFreedLocationsFlag(command *cobra.Command, isAccepted *bool) {
	command.Flags().BoolVar(isAccepted, "accept-freed-locations", false,
		"Also accept locations that are older than delivered garbage, so that their bytes can be gone")
}
