package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

func newObjectRetentionCommand(env *environment) *cobra.Command {
	request := &cellindexv1.PutObjectRetentionRequest{}
	runCommand := func(ctx context.Context, region *client.Client, address dataAddress) error {
		request.Account, request.Bucket, request.Key = address.account, address.bucket, address.key
		response, err := region.PutObjectRetention(ctx, request)
		if err != nil {
			return err
		}
		retention := &cellindexv1.ObjectRetention{Mode: request.Mode, RetainUntilMs: request.RetainUntilMs}
		return printResult(env, response, printLine(fmt.Sprintf("The retention of version %s of %s is %s.",
			escapeText(response.VersionId), escapeText(address.key), formatObjectRetention(retention))))
	}
	command := &cobra.Command{
		Use:   "retention " + string(objectAddress),
		Short: "Set or remove the retention of a version",
		Long: `Protect a version in a bucket with Object Lock until a time. A retention can always
be extended. Before its end, only one in governance mode can be shortened, removed
with --mode none, or given another mode, and only with --bypass-governance.`,
		Example: "  cellindex object retention acme/records/a.pdf --mode compliance --until 2034-01-01T00:00:00Z",
		Args:    cobra.ExactArgs(1),
		RunE:    newDataRunner(env, objectAddress, runCommand),
	}
	addRetentionModeFlag(command, &request.Mode)
	command.Flags().Func("until", "The `RFC3339` time at which the retention ends", func(text string) error {
		end, err := time.Parse(time.RFC3339, text)
		if err != nil {
			return errors.New("expected an RFC 3339 time such as 2034-01-01T00:00:00Z")
		}
		request.RetainUntilMs = end.UnixMilli()
		return nil
	})
	addLockedVersionFlag(command, &request.VersionId)
	addBypassFlag(command, &request.BypassGovernance)
	requireFlags(command, "mode")
	return command
}

func addRetentionModeFlag(command *cobra.Command, mode *cellindexv1.ObjectRetention_Mode) {
	command.Flags().Func("mode", "`MODE` of the retention: governance, compliance or none", func(text string) error {
		number, isKnown := cellindexv1.ObjectRetention_Mode_value[strings.ToUpper(text)]
		if !isKnown {
			return errors.New("expected governance, compliance or none")
		}
		*mode = cellindexv1.ObjectRetention_Mode(number)
		return nil
	})
}

func addLockedVersionFlag(command *cobra.Command, versionID *string) {
	command.Flags().Var((*nonEmptyString)(versionID), "version-id", "Change version `ID` instead of the current one")
}

func addBypassFlag(command *cobra.Command, bypassesGovernance *bool) {
	command.Flags().BoolVar(bypassesGovernance, "bypass-governance", false, "Ignore a retention in governance mode")
}

func formatObjectRetention(retention *cellindexv1.ObjectRetention) string {
	if retention.Mode == cellindexv1.ObjectRetention_NONE {
		return "none"
	}
	return retention.Mode.String() + " until " + formatUnixMilliseconds(retention.RetainUntilMs)
}
