package cli

import "github.com/spf13/cobra"

const unverifiedLocationsFlag = "accept-unverified-locations"

// addUnverifiedLocationsFlag adds the flag for a result whose safety the index has no evidence for.
func addUnverifiedLocationsFlag(command *cobra.Command, isAccepted *bool) {
	command.Flags().BoolVar(isAccepted, unverifiedLocationsFlag, false,
		"Accept locations that the index cannot verify, after checking them in the data plane")
}

// addUnverifiedRecoveryFlag adds the same flag to a recovery, which can also lack a handover.
func addUnverifiedRecoveryFlag(command *cobra.Command, isAccepted *bool) {
	addUnverifiedLocationsFlag(command, isAccepted)
	command.Flags().Lookup(unverifiedLocationsFlag).Usage += ". A bucket that was cut over can become an owner " +
		"again: demote it with 'bucket replicate --overwrite'"
}

// addFreedLocationsFlag adds the flag for a result against which the index has evidence.
func addFreedLocationsFlag(command *cobra.Command, isAccepted *bool) {
	command.Flags().BoolVar(isAccepted, "accept-freed-locations", false,
		"Also accept locations that are older than delivered garbage, so that their bytes can be gone")
}
