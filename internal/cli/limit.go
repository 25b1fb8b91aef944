package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell/index"
)

func newLimitCommand(env *environment) *cobra.Command {
	return newGroupCommand("limit", "Limit the call rate of an account or bucket",
		&cobra.Command{
			Use:   "set ACCOUNT[/BUCKET] CALLS_PER_SECOND",
			Short: "Refuse the calls of an account or bucket beyond a rate",
			Long: `Refuse the calls of an account or bucket beyond a rate, with RATE_LIMITED.
Each cell counts separately: a bucket is in one cell, and an account in those that
"cellindex account locate" lists. The limit stays until it is removed.`,
			Example: "  cellindex limit set acme/logs 5000",
			Args:    cobra.ExactArgs(2),
			RunE: func(command *cobra.Command, arguments []string) error {
				callsPerSecond, err := strconv.ParseUint(arguments[1], 10, 31)
				if err != nil || callsPerSecond == 0 {
					return newUsageError("CALLS_PER_SECOND", arguments[1], "an integer from 1 to 2147483647")
				}
				return setRateLimit(command.Context(), env, arguments[0], uint32(callsPerSecond))
			},
		},
		&cobra.Command{
			Use:     "remove ACCOUNT[/BUCKET]",
			Short:   "Remove a limit, and list the remaining ones",
			Example: "  cellindex limit remove acme/logs",
			Args:    cobra.ExactArgs(1),
			RunE: func(command *cobra.Command, arguments []string) error {
				return setRateLimit(command.Context(), env, arguments[0], 0)
			},
		},
		&cobra.Command{
			Use:     "list",
			Short:   "List the limits, also while the control cell is down",
			Example: "  cellindex limit list",
			Args:    cobra.NoArgs,
			RunE: func(command *cobra.Command, _ []string) error {
				region, err := env.fetchStatus(command.Context())
				if err != nil {
					return err
				}
				return printRateLimits(env, &cellindexv1.RateLimits{Limits: region.RateLimits})
			},
		})
}

func setRateLimit(ctx context.Context, env *environment, scope string, callsPerSecond uint32) error {
	account, bucket, hasBucket := strings.Cut(scope, "/")
	if account == "" || (hasBucket && bucket == "") || strings.Contains(bucket, "/") {
		return newUsageError("the argument", scope, "ACCOUNT or ACCOUNT/BUCKET")
	}
	if err := index.ValidateBucketName(account, bucket); hasBucket && err != nil {
		return withExitCode(exitUsage, err)
	}
	return env.withControl(ctx, func(control *controlConnection) error {
		limit := &cellindexv1.RateLimit{Account: account, Bucket: bucket, CallsPerSecond: callsPerSecond}
		limits, err := control.admin().SetRateLimit(ctx, limit)
		if err != nil {
			return err
		}
		return printRateLimits(env, limits)
	})
}

func printRateLimits(env *environment, limits *cellindexv1.RateLimits) error {
	if len(limits.Limits) == 0 {
		return printResult(env, limits, printLine("No account or bucket is limited."))
	}
	return printResult(env, limits, tabulateRateLimits(limits.Limits).print)
}

func tabulateRateLimits(limits []*cellindexv1.RateLimit) table {
	rows := table{{"RATE LIMIT", "CALLS/S PER CELL"}}
	for _, limit := range limits {
		rows.addRow(strings.TrimSuffix(limit.Account+"/"+limit.Bucket, "/"), fmt.Sprint(limit.CallsPerSecond))
	}
	return rows
}
