package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/vokara/cellindex/internal/testing/verify"
	"github.com/vokara/cellindex/internal/testing/verify/check"
	"github.com/vokara/cellindex/internal/testing/verify/faults"
)

// maxPrintedViolationCount applies to table output.
const maxPrintedViolationCount = 5

func newVerifyCommand(env *environment) *cobra.Command {
	config := verify.Config{HasObservers: true}
	config.Region.ZoneCount, config.Region.GarbageGracePeriod = 3, time.Millisecond
	var duration time.Duration
	var faultNames []string
	command := &cobra.Command{
		Use:   "verify",
		Short: "Inject faults into a local region and check every answer",
		Long: `Start a new region on this machine and run clients against it while its nodes
fail. Then check the recorded calls: linearizability per key and per LIST page,
exactly-once writes, availability, a final audit of every write and location,
and equal replica digests.

The command exits 1 on a violation, on a checker timeout, and if the region does
not recover from a fault. It never touches the region at --endpoints; for that,
see "verify record" and "verify check".

A fault lasts up to 3s, or in a quarter of the cases 6s, which exceeds a call's timeout.
  kill, pause         SIGKILL and a restart, or SIGSTOP and SIGCONT
  power-loss          Every node reverts its unsynced writes and exits. Directory
                      operations are not reverted
  partition, one-way  Holds the bytes between one node and others, both ways or one
  depose              Cuts a node off and closes its connections, so that its cells
                      briefly have two leaders
  zone-kill, zone-pause, zone-partition
                      That fault of a whole zone, for 6s
  zone-power-loss     A power loss after which one zone stays down
  all-disks-slow      Adds 1s to every sync of every node, for 6s
  all-paused          Pauses every node for 2s
  wipe, rollback      Restarts a node with an empty or an older data directory
  corrupt             Inverts one byte of one file, and scrubs the node's cells
  recover-cell        Deletes two replicas, and recovers the cell from a current one
  drain, add-cell, remove-cell, move, split, merge
                      Runs that operation`,
		Example: "  cellindex verify --duration 5m --faults kill,pause,partition",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config.Region.RackCount = min(config.Region.NodeCount, 2*config.Region.ZoneCount)
			kinds, err := faults.ParseKinds(faultNames)
			if err := cmp.Or(err, config.Region.Validate()); err != nil {
				return withExitCode(exitUsage, err)
			}
			return runVerification(env, config, func(config verify.Config) error {
				result, err := verify.RunRandomFaults(command.Context(), config, kinds, duration)
				if result == nil {
					return err
				}
				return errors.Join(printVerification(env, result), err)
			})
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&faultNames, "faults", faults.ListKinds(), "`KIND,...` of faults to inject")
	flags.DurationVar(&duration, "duration", time.Minute,
		"Minimum `DURATION` of the load; every kind of fault occurs at least once")
	flags.Float64Var(&config.CallsPerSecond, "rate", 2000, "`CALLS` per second")
	flags.IntVar(&config.Region.NodeCount, "nodes", 6, "`COUNT` of data nodes, in three zones")
	flags.IntVar(&config.Region.CellCount, "cells", 4, "`COUNT` of data cells")
	flags.IntVar(&config.Region.BasePort, "base-port", 0, "First `PORT` of the region (default free ports)")
	flags.BoolVar(&config.Region.TLS, "tls", false, "Use mutual TLS")
	flags.StringArrayVar(&config.Region.NodeArguments, "node-flag", nil,
		"`FLAG` for every node, such as --memory-budget=1GiB; repeatable")
	addExperimentFlags(flags, &config)
	command.AddCommand(
		newVerifyRecordCommand(env),
		newVerifyCheckCommand(env),
		newVerifyRestoresCommand(env),
		newVerifyBlastRadiusCommand(env),
	)
	return command
}

func addExperimentFlags(flags *pflag.FlagSet, config *verify.Config) {
	flags.Uint64Var(&config.Seed, "seed", 0, "`SEED` of the calls and faults (default random)")
	flags.StringVar(&config.Region.DataDirectory, "data-dir", "",
		"New `DIR` for data, logs and history (default temporary, kept on failure)")
	addMaxCallDurationFlag(flags, &config.MaxCallDuration)
}

func addMaxCallDurationFlag(flags *pflag.FlagSet, duration *time.Duration) {
	flags.DurationVar(duration, "max-call-duration", check.DefaultMaxCallDuration,
		"`DURATION` above which an answered call counts as a violation")
}

// runVerification completes config with this binary, a seed and a data directory, and passes it to run.
func runVerification(env *environment, config verify.Config, run func(verify.Config) error) (err error) {
	directory := &config.Region.DataDirectory
	if entries, _ := os.ReadDir(*directory); len(entries) > 0 {
		return newUsageError("--data-dir", *directory, "a new or empty directory, because the faults destroy data")
	}
	if *directory == "" {
		if *directory, err = os.MkdirTemp("", "cellindex-verify-"); err != nil {
			return err
		}
		defer func() {
			if err == nil {
				err = os.RemoveAll(*directory)
			}
		}()
	}
	if config.Region.Binary, err = os.Executable(); err != nil {
		return err
	}
	config.Seed, config.Region.Logger = cmp.Or(config.Seed, rand.Uint64()), env.logger
	env.logger.Info("starting a region", "seed", config.Seed, "directory", *directory)
	return run(config)
}

// printVerification returns an error if result has a violation.
func printVerification(env *environment, result *verify.Result) error {
	total := result.Total
	rows := table{
		{"Calls:", fmt.Sprintf("%d, of which %d failed and %d have an unknown outcome",
			total.CallCount, total.FailedCallCount, total.UnknownOutcomeCount)},
		{"Acknowledged writes:", fmt.Sprint(total.AcknowledgedWriteCount)},
		{"Slowest call:", total.SlowestCall.Round(time.Millisecond).String()},
	}
	for _, kind := range slices.Sorted(maps.Keys(result.FaultCounts)) {
		rows.addRow(fmt.Sprintf("Fault %s:", kind), fmt.Sprint(result.FaultCounts[kind]))
	}
	rows.addRow("Violations:", fmt.Sprint(len(result.Violations)))
	err := printResult(env, result, func(output io.Writer) error {
		for _, violation := range result.Violations[:min(len(result.Violations), maxPrintedViolationCount)] {
			fmt.Fprintf(output, "%v\n\n", violation)
		}
		return rows.print(output)
	})
	if err == nil && len(result.Violations) > 0 {
		return fmt.Errorf("verification failed with %d violations", len(result.Violations))
	}
	return err
}
