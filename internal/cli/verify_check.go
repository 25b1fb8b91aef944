package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/verify"
	"github.com/vokara/cellindex/internal/testing/verify/check"
	"github.com/vokara/cellindex/internal/testing/verify/history"
)

func newVerifyCheckCommand(env *environment) *cobra.Command {
	var keyTimeout, maxCallDuration time.Duration
	var outageTexts []string
	var compareReplicas bool
	command := &cobra.Command{
		Use:   "check FILE...",
		Short: "Check recorded histories",
		Long: `Check the histories that "verify record" or "verify" wrote. It needs no region
unless --replicas is set. The JSON output has the failed and slowest calls of
each cell. The command exits 1 on a violation or a checker timeout.

A call that fails or exceeds --max-call-duration is a violation, unless --outage
declares that its cell was deliberately left without a majority.`,
		Example: `  cellindex verify check history-*.jsonl --replicas
  cellindex verify check history.jsonl --outage cell-017
  cellindex verify check history.jsonl --outage all@2027-01-08T10:00:00Z/2027-01-08T10:00:30Z`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			histories, err := loadHistories(paths, outageTexts)
			if err != nil {
				return err
			}
			result := &verify.Result{Report: check.Histories(keyTimeout, histories...)}
			for _, recorded := range histories {
				result.Violations = append(result.Violations, check.Interruptions(maxCallDuration, recorded)...)
			}
			if compareReplicas {
				violations, err := checkReplicas(command.Context(), env)
				if err != nil {
					return err
				}
				result.Violations = append(result.Violations, violations...)
			}
			return printVerification(env, result)
		},
	}
	flags := command.Flags()
	flags.DurationVar(&keyTimeout, "key-timeout", check.DefaultTimeout,
		"`DURATION` after which the check of one key fails")
	flags.BoolVar(&compareReplicas, "replicas", false, "Also compare the replica digests of the region at --endpoints")
	restrictToCommandLine(command, "replicas")
	flags.StringArrayVar(&outageTexts, "outage", nil,
		"Permit failed calls to `CELLS[@START/END]`, where CELLS is CELL,... or all; repeatable")
	addMaxCallDurationFlag(flags, &maxCallDuration)
	return command
}

// loadHistories adds the outages to those that each history declares.
func loadHistories(paths, outageTexts []string) (histories []*history.History, _ error) {
	var outages []history.Outage
	for _, text := range outageTexts {
		outage, err := history.ParseOutage(text)
		if err != nil {
			return nil, withExitCode(exitUsage, err)
		}
		outages = append(outages, outage)
	}
	for _, path := range paths {
		recorded, err := history.Load(path)
		if err != nil {
			return nil, err
		}
		recorded.Outages = append(recorded.Outages, outages...)
		histories = append(histories, recorded)
	}
	return histories, nil
}

func checkReplicas(ctx context.Context, env *environment) ([]check.Violation, error) {
	region, err := env.newClient(ctx)
	if err != nil {
		return nil, err
	}
	defer region.Close()
	ctx, cancel := context.WithTimeout(ctx, verify.AuditTimeout)
	defer cancel()
	return verify.CheckReplicas(ctx, routing.MustParseMap(region.Map()), env.newDialer()), nil
}
