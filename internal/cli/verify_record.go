package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/verify"
	"github.com/vokara/cellindex/internal/testing/verify/load"
)

func newVerifyRecordCommand(env *environment) *cobra.Command {
	var config load.Config
	var duration time.Duration
	var bucket string
	command := &cobra.Command{
		Use:   "record FILE",
		Short: "Run a load against a region and record its history",
		Long: `Run a load against the region at --endpoints, audit its buckets, and write the
history to FILE for "verify check". The command injects no faults. Ctrl-C ends the
load early and still writes FILE. Any number of machines can record at once.

The load creates two buckets in each cell and leaves them in the region. With
--bucket it uses its own prefix in an existing bucket. With --generator-count,
the machines divide the cells among themselves.`,
		Example: "  cellindex verify record history.jsonl --duration 2m --rate 500",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := config.Share.Validate(); err != nil {
				return withExitCode(exitUsage, err)
			}
			if bucket != "" {
				address, err := parseDataAddress(bucket, bucketAddress)
				if err != nil {
					return err
				}
				config.Account, config.Bucket = address.account, address.bucket
			}
			return recordHistory(command.Context(), env, config, duration, arguments[0])
		},
	}
	flags := command.Flags()
	flags.DurationVar(&duration, "duration", time.Minute, "`DURATION` of the load")
	flags.Float64Var(&config.CallsPerSecond, "rate", 1000, "`CALLS` per second")
	flags.DurationVar(&config.CallTimeout, "call-timeout", client.DefaultCallTimeout,
		"`DURATION` after which a call fails")
	flags.Uint64Var(&config.Seed, "seed", 0, "`SEED` of the calls and names; unique per run (default random)")
	flags.StringVar(&bucket, "bucket", "", "Use only the existing `ACCOUNT/BUCKET`")
	addShareFlags(flags, &config.Share)
	return command
}

func recordHistory(
	ctx context.Context, env *environment, config load.Config, duration time.Duration, path string,
) error {
	// Fail before the load if the result cannot be written.
	if err := os.WriteFile(path, nil, 0o644); err != nil {
		return err
	}
	region, err := env.newClient(ctx)
	if err != nil {
		return err
	}
	defer region.Close()
	config.Clients, config.Seed = []*client.Client{region}, cmp.Or(config.Seed, rand.Uint64())
	recorder, err := load.Start(ctx, config)
	if err != nil {
		return err
	}
	env.logger.Info("recording", "seed", config.Seed, "bucket_count", len(recorder.Buckets()))
	concurrent.Sleep(ctx, duration)

	auditContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), verify.AuditTimeout)
	defer cancel()
	recorded, err := recorder.Finish(auditContext)
	if err := errors.Join(err, recorded.Save(path)); err != nil {
		return err
	}
	callCount := len(recorded.Calls)
	summary := fmt.Sprintf("Recorded %d calls in %s.", callCount, path)
	return printResult(env, map[string]int{"call_count": callCount}, printLine(summary))
}
