package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/client/replication"
	"github.com/vokara/cellindex/internal/cell/index"
)

type replicateOptions struct {
	// destination has the settings of the --to flags.
	destination                   environment
	follows, cutsOver, overwrites bool
}

func newBucketReplicateCommand(env *environment) *cobra.Command {
	options := &replicateOptions{}
	replicate := func(ctx context.Context, source *client.Client, address dataAddress) error {
		return options.replicateBucket(ctx, env, source, address)
	}
	command := &cobra.Command{
		Use:   "replicate " + string(bucketAddress) + " --to-endpoints HOST:PORT,...",
		Short: "Copy a live bucket to another region",
		Long: `Copy a bucket to a standby with the same name in another region, and apply its change feed,
which the command enables. It exits once the standby has caught up. The standby is
read-only and frees no location. It stores the progress, so run the same command again
after any interruption. The source holds the garbage that the standby can reference,
until the next run or 'bucket release-hold'.

--cutover then makes the source a standby, and promotes the destination, which takes
over the writes and the garbage. Open multipart uploads are not copied.

The command refuses a destination that has other data, unless --overwrite is set.`,
		Example: "  cellindex bucket replicate acme/photos --to-endpoints east-1.example.com:7001 --follow",
		Args:    cobra.ExactArgs(1),
		RunE:    newDataRunner(env, bucketAddress, replicate),
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.destination.endpoints, "to-endpoints", nil,
		"Addresses of any nodes of the destination's region, as `HOST:PORT,...`")
	flags.Var(
		&options.destination.region,
		"to-region-id",
		"Refuse a destination in any region but the one with this `ID`",
	)
	flags.StringVar(&options.destination.certsDirectory, "to-certs-dir", "",
		"`DIR` with the certificate for the destination (default that of --certs-dir)")
	flags.BoolVar(&options.follows, "follow", false, "Apply further changes until interrupted")
	flags.BoolVar(&options.cutsOver, "cutover", false, "Move the writes and the garbage to the destination")
	flags.BoolVar(&options.overwrites, "overwrite", false,
		"Delete the versions of a destination that is no standby of this bucket")
	_ = command.MarkFlagRequired("to-endpoints") // The flag exists.
	command.MarkFlagsMutuallyExclusive("follow", "cutover")
	return command
}

func (o *replicateOptions) connectToDestination(ctx context.Context, env *environment) (*client.Client, error) {
	destination := &o.destination
	destination.stderr, destination.logLevel, destination.logFormat = env.stderr, env.logLevel, env.logFormat
	destination.certsDirectory = cmp.Or(destination.certsDirectory, env.certsDirectory)
	if err := destination.initialize(); err != nil {
		return nil, err
	}
	return destination.newClient(ctx)
}

// replicationResult is the output of a run that has ended as requested.
type replicationResult struct {
	WriteCount   int64 `json:"writeCount"`
	WritePauseMs int64 `json:"writePauseMs,omitempty"`
}

func (o *replicateOptions) replicateBucket(
	ctx context.Context, env *environment, source *client.Client, address dataAddress,
) error {
	if err := index.ValidateBucketName(address.account, address.bucket); err != nil {
		return err
	}
	destination, err := o.connectToDestination(ctx, env)
	if err != nil {
		return fmt.Errorf("destination: %w", err)
	}
	defer destination.Close()
	config := replication.Config{
		Source: source, Destination: destination, Account: address.account, Bucket: address.bucket,
		Overwrite: o.overwrites, ReportProgress: newReplicationPrinter(env), Logger: env.logger,
	}
	if o.follows {
		config.Mode = replication.Follow
	} else if o.cutsOver {
		config.Mode = replication.CutOver
	}
	progress, err := replication.Run(ctx, config)
	summary := fmt.Sprintf("The standby of %s has caught up after %s writes",
		address.formatBucket(), humanize.Comma(progress.WriteCount))
	switch {
	case o.follows && ctx.Err() != nil:
		summary = fmt.Sprintf("Stopped following %s after %s writes",
			address.formatBucket(), humanize.Comma(progress.WriteCount))
	case errors.Is(err, replication.ErrSourceDemoted):
		return fmt.Errorf(
			"%w\nRun the same command again. If the destination is lost, run 'bucket promote' on the source",
			err,
		)
	case errors.Is(err, replication.ErrRefused) && !progress.HasChanged:
		return withExitCode(exitRefused, err)
	case err != nil:
		return err
	case o.cutsOver:
		summary = fmt.Sprintf("The destination owns %s, and the source is its standby", address.formatBucket())
		if progress.WritePause > 0 {
			summary += fmt.Sprintf(". Writes paused for %v", progress.WritePause.Round(time.Millisecond))
		}
	}
	result := replicationResult{progress.WriteCount, progress.WritePause.Milliseconds()}
	return printResult(env, result, printLine(summary))
}

// newReplicationPrinter prints at most one line a second, and none while the standby is current and idle.
func newReplicationPrinter(env *environment) func(replication.Progress) {
	limit, printedCount := &rate.Sometimes{Interval: time.Second}, int64(-1)
	return func(progress replication.Progress) {
		if !progress.IsCopying && progress.WriteCount == printedCount && progress.Lag < time.Second {
			return
		}
		limit.Do(func() {
			printedCount = progress.WriteCount
			state := fmt.Sprintf("lag %v", progress.Lag.Round(time.Millisecond))
			if progress.IsCopying {
				state = fmt.Sprintf("compared %s of %s versions",
					humanize.Comma(progress.ComparedCount), humanize.Comma(progress.TotalCount))
			}
			if progress.LockedKeyCount > 0 {
				state += fmt.Sprintf(", %d locked keys differ", progress.LockedKeyCount)
			}
			fmt.Fprintf(env.stderr, "%s, %s writes\n", state, humanize.Comma(progress.WriteCount))
		})
	}
}
