package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/node/resources"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

// tuneGeneratorHeap makes heap collections rare, because they add to the measured latencies.
func tuneGeneratorHeap() {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(800)
		debug.SetMemoryLimit(resources.GetMemoryBytes() / 4 * 3)
	}
}

// datasetOptions holds the flags that select a data set and one generator's share of it.
type datasetOptions struct {
	workload      string
	objectCount   int
	share         bench.Share
	zone          string
	followerReads bool
}

func (o *datasetOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.workload, "workload", workload.StandardName, "\"standard\" or a workload `FILE`")
	flags.IntVar(&o.objectCount, "objects", 1_000_000, "Objects in the data set")
	addShareFlags(flags, &o.share)
	addClientZoneFlag(flags, &o.zone)
	flags.BoolVar(&o.followerReads, "follower-reads", false, "Send reads to followers also while the leader is idle")
}

func addShareFlags(flags *pflag.FlagSet, share *bench.Share) {
	flags.IntVar(&share.Index, "generator-index", 0, "Index of this generator, from 0")
	flags.IntVar(&share.Count, "generator-count", 1, "Number of generators that share the work")
}

func (o *datasetOptions) buildDataset() (*workload.Dataset, error) {
	spec, err := workload.LoadSpec(o.workload)
	if err := errors.Join(err, o.share.Validate()); err != nil {
		return nil, withExitCode(exitUsage, err)
	}
	dataset, err := workload.NewDataset(spec, o.objectCount)
	return dataset, withExitCode(exitUsage, err)
}

func (o *datasetOptions) buildClientConfig(env *environment) client.Config {
	config := env.clientConfig()
	config.FollowerReads, config.Zone = o.followerReads, o.zone
	return config
}

// connectGenerator returns the target of a generator. The caller closes it.
func (o *datasetOptions) connectGenerator(ctx context.Context, env *environment) (bench.RegionTarget, error) {
	regionClient, err := env.connectClient(ctx, o.buildClientConfig(env))
	return bench.RegionTarget{Client: regionClient}, err
}

// runJob runs job on this generator's share.
func (o *datasetOptions) runJob(ctx context.Context, env *environment, job datasetJob, verb string) error {
	dataset, err := o.buildDataset()
	if err != nil {
		return err
	}
	target, err := o.connectGenerator(ctx, env)
	if err != nil {
		return err
	}
	defer target.Close()
	return job(ctx, target, dataset, o.share, newProgressPrinter(env, verb))
}

// newImportJob returns bench.PreloadByImport, after the split that the first generator owes it.
func newImportJob(env *environment) datasetJob {
	return func(
		ctx context.Context, target bench.RegionTarget, dataset *workload.Dataset, share bench.Share,
		progress bench.ProgressFunc,
	) error {
		if share.Index == 0 {
			if err := splitFirstBucket(ctx, env, target.Client, dataset); err != nil {
				return fmt.Errorf("split the first bucket: %w", err)
			}
		}
		return bench.PreloadByImport(ctx, target, dataset, share, progress)
	}
}

// splitFirstBucket leaves the bucket in existence. It keeps the partitions of one that is split already.
func splitFirstBucket(ctx context.Context, env *environment, region *client.Client, dataset *workload.Dataset) error {
	c := &bulkCommand{env: env, region: region}
	c.account, c.bucket = dataset.Buckets[0].Account, dataset.Buckets[0].Name
	boundaries := dataset.ListBoundaries()
	if len(boundaries) == 0 || len(c.listPartitions()) > 1 {
		return nil
	}
	_, err := region.CreateBucket(ctx, &cellindexv1.CreateBucketRequest{Account: c.account, Bucket: c.bucket})
	if err != nil && !errors.Is(err, cellindexv1.Error_BUCKET_ALREADY_OWNED_BY_YOU) {
		return err
	}
	split := func(control *controlConnection) error { return c.splitEmptyBucket(ctx, control, boundaries) }
	return cmp.Or(env.withControl(ctx, split), region.RefreshMap(ctx))
}

func newBenchPreloadCommand(env *environment) *cobra.Command {
	var usesPut bool
	preload := func(
		ctx context.Context, target bench.RegionTarget, dataset *workload.Dataset, share bench.Share,
		progress bench.ProgressFunc,
	) error {
		if usesPut {
			return bench.Preload(ctx, target, dataset, share, progress)
		}
		return newImportJob(env)(ctx, target, dataset, share, progress)
	}
	command := newDatasetCommand(env, "preload", "Import the buckets and objects of a data set", "loaded", preload)
	command.Flags().BoolVar(&usesPut, "put", false,
		"Write each object by PUT instead of importing it")
	return command
}

func newBenchAuditCommand(env *environment) *cobra.Command {
	var usesListing bool
	audit := func(
		ctx context.Context, target bench.RegionTarget, dataset *workload.Dataset, share bench.Share,
		progress bench.ProgressFunc,
	) error {
		if usesListing {
			return bench.AuditByListing(ctx, target, dataset, share, progress)
		}
		return bench.Audit(ctx, target, dataset, share, progress)
	}
	command := newDatasetCommand(env, "audit", "Read every object of a data set and check its record", "checked", audit)
	command.Flags().BoolVar(
		&usesListing,
		"list",
		false,
		"Check each key, ETag and size by LIST, and other fields for a sample; faster for large buckets",
	)
	return command
}

// datasetJob visits every object in a share of a data set.
type datasetJob func(context.Context, bench.RegionTarget, *workload.Dataset, bench.Share, bench.ProgressFunc) error

func newDatasetCommand(env *environment, name, summary, verb string, job datasetJob) *cobra.Command {
	var options datasetOptions
	command := &cobra.Command{
		Use:     name,
		Short:   summary,
		Example: fmt.Sprintf("  cellindex bench %s --objects 10000000 --generator-index 0 --generator-count 4", name),
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			startedAt := time.Now()
			if err := options.runJob(command.Context(), env, job, verb); err != nil {
				return err
			}
			seconds := time.Since(startedAt).Seconds()
			return printResult(
				env,
				map[string]float64{"seconds": seconds},
				printLine(fmt.Sprintf("Finished in %.1f s", seconds)),
			)
		},
	}
	options.addFlags(command.Flags())
	return command
}

func newProgressPrinter(env *environment, verb string) bench.ProgressFunc {
	startedAt := time.Now()
	return func(doneCount, totalCount uint64) {
		rate := float64(doneCount) / time.Since(startedAt).Seconds()
		fmt.Fprintf(env.stderr, "%s %s of %s objects (%s/s)\n",
			verb, humanize.Comma(int64(doneCount)), humanize.Comma(int64(totalCount)), humanize.Comma(int64(rate)))
	}
}
