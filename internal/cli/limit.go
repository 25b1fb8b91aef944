package cli

import (
	"cmp"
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
				callsPerSecond, err := parseCallRate(arguments[1])
				if err != nil {
					return err
				}
				return setRateLimit(command.Context(), env, arguments[0], callsPerSecond)
			},
		},
		&cobra.Command{
			Use:   "default CALLS_PER_SECOND|none",
			Short: "Limit each account that has no limit of its own",
			Long: `Limit each account that has no limit of its own, as "limit set ACCOUNT" would.
The limits of its buckets apply in addition. "none" removes the default.`,
			Example: "  cellindex limit default 2000",
			Args:    cobra.ExactArgs(1),
			RunE: func(command *cobra.Command, arguments []string) (err error) {
				limit := &cellindexv1.RateLimit{}
				if arguments[0] != "none" {
					if limit.CallsPerSecond, err = parseCallRate(arguments[0]); err != nil {
						return err
					}
				}
				return sendRateLimit(command.Context(), env, limit)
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

func parseCallRate(text string) (uint32, error) {
	callsPerSecond, err := strconv.ParseUint(text, 10, 31)
	if err != nil || callsPerSecond == 0 {
		return 0, newUsageError("CALLS_PER_SECOND", text, "an integer from 1 to 2147483647")
	}
	return uint32(callsPerSecond), nil
}

func setRateLimit(ctx context.Context, env *environment, scope string, callsPerSecond uint32) error {
	account, bucket, hasBucket := strings.Cut(scope, "/")
	if account == "" || (hasBucket && bucket == "") || strings.Contains(bucket, "/") {
		return newUsageError("the argument", scope, "ACCOUNT or ACCOUNT/BUCKET")
	}
	if err := index.ValidateBucketName(account, bucket); hasBucket && err != nil {
		return withExitCode(exitUsage, err)
	}
	limit := &cellindexv1.RateLimit{Account: account, Bucket: bucket, CallsPerSecond: callsPerSecond}
	return sendRateLimit(ctx, env, limit)
}

func sendRateLimit(ctx context.Context, env *environment, limit *cellindexv1.RateLimit) error {
	return env.withControl(ctx, func(control *controlConnection) error {
		limits, err := control.admin().SetRateLimit(ctx, limit)
		if err != nil {
			return explainRefusal(env, "limit", err)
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
		scope := strings.TrimSuffix(limit.Account+"/"+limit.Bucket, "/")
		rows.addRow(cmp.Or(scope, "(default of each account)"), fmt.Sprint(limit.CallsPerSecond))
	}
	return rows
}
