package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/testing/verify"
	"github.com/vokara/cellindex/internal/testing/verify/check"
	"github.com/vokara/cellindex/internal/testing/verify/history"
)

func newVerifyCheckCommand(env *environment) *cobra.Command {
	var keyTimeout time.Duration
	var compareReplicas bool
	command := &cobra.Command{
		Use:   "check FILE...",
		Short: "Check recorded histories",
		Long: `Check the histories that "verify record" or "verify" wrote. It needs no region
unless --replicas is set. The JSON output has the failed and slowest calls of
each cell. The command exits 1 on a violation or a checker timeout.`,
		Example: "  cellindex verify check history-*.jsonl --replicas",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) (err error) {
			histories := make([]*history.History, len(paths))
			for i, path := range paths {
				if histories[i], err = history.Load(path); err != nil {
					return err
				}
			}
			result := &verify.Result{Report: check.Histories(keyTimeout, histories...)}
			if compareReplicas {
				region, err := env.newClient(command.Context())
				if err != nil {
					return err
				}
				defer region.Close()
				ctx, cancel := context.WithTimeout(command.Context(), verify.AuditTimeout)
				defer cancel()
				result.Violations = append(result.Violations, verify.CheckReplicas(ctx, region.Map(), transport.Dialer{TLS: env.credentials.ClientConfig})...)
			}
			return printVerification(env, result)
		},
	}
	command.Flags().DurationVar(&keyTimeout, "key-timeout", check.DefaultTimeout, "`DURATION` after which the check of one key fails")
	command.Flags().BoolVar(&compareReplicas, "replicas", false, "Also compare the replica digests of the region at --endpoints")
	return command
}
