package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

func newBucketObjectLockCommand(env *environment) *cobra.Command {
	var change *cellindexv1.PutObjectLockConfigurationRequest
	rule := &cellindexv1.DefaultRetention{}
	runCommand := func(ctx context.Context, region *client.Client, address dataAddress) error {
		if change != nil {
			change.Account, change.Bucket = address.account, address.bucket
			if _, err := region.PutObjectLockConfiguration(ctx, change); err != nil {
				return err
			}
		}
		response, err := region.GetObjectLockConfiguration(ctx,
			&cellindexv1.GetObjectLockConfigurationRequest{Account: address.account, Bucket: address.bucket})
		if err != nil {
			return err
		}
		return printResult(env, response, printLine(formatObjectLock(response)))
	}
	command := &cobra.Command{
		Use:   "object-lock " + string(bucketAddress) + " [enable]",
		Short: "Print or enable the Object Lock of a bucket",
		Long: `Print whether a bucket has Object Lock. With "enable", first enable it, and replace
the default retention of new versions by that of the flags, or by none. Versioning
must be enabled. Object Lock cannot be disabled, and nobody can remove a version
before the end of its compliance retention.`,
		Example: "  cellindex bucket object-lock acme/records enable --mode governance --days 30",
		Args:    cobra.RangeArgs(1, 2),
		PreRunE: func(_ *cobra.Command, arguments []string) error {
			hasRule := rule.SizeVT() > 0
			switch {
			case len(arguments) == 1 && hasRule:
				return newUsageError("state", "", "enable together with --mode, --days or --years")
			case len(arguments) == 1:
				return nil
			case arguments[1] != "enable":
				return newUsageError("state", arguments[1], "enable")
			}
			change = &cellindexv1.PutObjectLockConfigurationRequest{Enabled: true}
			if hasRule {
				change.DefaultRetention = rule
			}
			return nil
		},
		RunE: newDataRunner(env, bucketAddress, runCommand),
	}
	addRetentionModeFlag(command, &rule.Mode)
	command.Flags().Int32Var(&rule.Days, "days", 0, "Retain each new version for `COUNT` days")
	command.Flags().Int32Var(&rule.Years, "years", 0, "Retain each new version for `COUNT` years")
	command.MarkFlagsMutuallyExclusive("days", "years")
	return command
}

func formatObjectLock(lock *cellindexv1.GetObjectLockConfigurationResponse) string {
	switch rule := lock.DefaultRetention; {
	case !lock.Enabled:
		return "disabled"
	case rule == nil:
		return "enabled, without a default retention"
	case rule.Years > 0:
		return fmt.Sprintf("enabled, with a default retention of %d years in %v mode", rule.Years, rule.Mode)
	default:
		return fmt.Sprintf("enabled, with a default retention of %d days in %v mode", rule.Days, rule.Mode)
	}
}
