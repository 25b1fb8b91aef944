package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/unary"
)

const maxClientsPerGenerator = 10_000

// benchOptions holds the flags of a benchmark run.
type benchOptions struct {
	datasetOptions
	config          bench.RunConfig
	skipPreload     bool
	startSecond     int64
	clientCount     int
	collectsGarbage bool
	watchedCells    []string
	resultPath      string
	routerURL       string
}

func newBenchCommand(env *environment) *cobra.Command {
	var options benchOptions
	command := &cobra.Command{
		Use:   "bench",
		Short: "Load a data set, run a workload on it and check every answer",
		Long: `Load a data set, run a workload on it and check every answer.

With --rate, calls arrive at Poisson times and latency counts from the scheduled
time. Without it, a closed loop finds the maximum rate. A failed call counts as
infinitely slow. The command exits 1 after a failed call or a wrong answer, or
if the generator fell behind.

To use several machines, run "bench preload" and then "bench --skip-preload" on
each with its own --generator-index and otherwise equal flags, and merge their
result files with "bench report".`,
		Example: `  cellindex bench --objects 1000000 --rate 20000 --duration 30s
  cellindex bench --workload examples/workloads/sequential-log.yaml`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.run(command.Context(), env) },
	}
	options.addFlags(command.Flags())
	flags, config := command.Flags(), &options.config
	flags.Float64Var(&config.Rate, "rate", 0, "Calls per second of all generators together (default: closed loop)")
	flags.Float64Var(&config.FinalRate, "final-rate", 0, "Change the rate linearly to this value over the run")
	flags.IntVar(&config.Concurrency, "concurrency", 1024, "Calls in flight per generator in a closed loop")
	flags.DurationVar(&config.Duration, "duration", 30*time.Second, "Measured time")
	flags.DurationVar(&config.Warmup, "warmup", 3*time.Second, "Load before the measured time; only its failures count")
	flags.DurationVar(&config.Timeout, "call-timeout", bench.DefaultCallTimeout, "Deadline of each call")
	flags.Uint64Var(&config.Seed, "seed", 0, "Seed of arrivals, operations and keys (default: random)")
	flags.BoolVar(&options.skipPreload, "skip-preload", false, "Use the data set that an earlier command loaded")
	flags.Int64Var(&options.startSecond, "start-time", 0,
		"Start measuring at this Unix time in `SECONDS` (default: after the warm-up)")
	flags.IntVar(&options.clientCount, "clients", 0,
		"Clients of all generators together, each with its own connections (default: one per generator)")
	flags.StringVar(&options.routerURL, "router", "",
		"Send the calls to the router at this `URL`: grpc://HOST:PORT or json://HOST:PORT")
	flags.BoolVar(&options.collectsGarbage, "collect-garbage", false,
		"Fetch and acknowledge the garbage records of the data set during the run")
	flags.StringSliceVar(&options.watchedCells, "watch-cells", nil, "`CELLS` that the timeline shows separately")
	flags.StringVar(&options.resultPath, "result-file", "", "Write the raw result to `FILE`, for \"bench report\"")
	command.AddCommand(newBenchPreloadCommand(env), newBenchAuditCommand(env), newBenchReportCommand(env))
	return command
}

// buildRunConfig returns this generator's share of the run.
func (o *benchOptions) buildRunConfig(env *environment) (bench.RunConfig, error) {
	config := o.config
	if err := o.share.Validate(); err != nil {
		return config, err
	}
	if o.clientCount != 0 && (o.clientCount < o.share.Count || o.clientCount > maxClientsPerGenerator*o.share.Count) {
		return config, fmt.Errorf("--clients is %d, expected 1 to %d for each of %d generators",
			o.clientCount, maxClientsPerGenerator, o.share.Count)
	}
	config.Share, config.ProbeCells = o.share, true
	config.Rate /= float64(o.share.Count)
	config.FinalRate /= float64(o.share.Count)
	if config.Seed == 0 {
		config.Seed = uint64(rand.Uint32())
	}
	config.Seed += uint64(o.share.Index)
	if o.startSecond != 0 {
		config.StartTime = time.Unix(o.startSecond, 0)
	}
	for _, name := range o.watchedCells {
		cell, err := routing.ParseCellID(name)
		if err != nil {
			return config, err
		}
		config.WatchedCells = append(config.WatchedCells, cell)
	}
	if o.share.Index == 0 {
		config.MeasureUsage = func(ctx context.Context, start, end time.Time) *bench.ServerUsage {
			return bench.MeasureServerUsage(ctx, env.fetchStatus, o.objectCount, start, end)
		}
	}
	return config, config.Validate()
}

func (o *benchOptions) run(ctx context.Context, env *environment) error {
	config, err := o.buildRunConfig(env)
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	config.Dataset, err = o.buildDataset()
	if err != nil {
		return err
	}
	if !o.skipPreload {
		if err := o.runJob(ctx, env, newImportJob(env), "loaded"); err != nil {
			return err
		}
	}
	tuneGeneratorHeap()
	connect := func(ctx context.Context) (*client.Client, error) {
		return env.connectClient(ctx, o.buildClientConfig(env))
	}
	callerCount := o.share.CountItems(cmp.Or(o.clientCount, o.share.Count))
	clientCount := callerCount
	if o.routerURL != "" {
		clientCount = 1 // It only locates buckets.
	}
	clients, err := bench.NewClientPool(ctx, clientCount, connect)
	if err != nil {
		return err
	}
	defer clients.Close()
	var target bench.Target = clients
	if o.routerURL != "" {
		callers, err := unary.NewTarget(o.routerURL, env.credentials.ClientConfig(), callerCount, clients)
		if err != nil {
			return withExitCode(exitUsage, err)
		}
		defer callers.Close()
		target = callers
	}
	if o.collectsGarbage {
		config.GarbageCollector = bench.NewGarbageCollector(
			routing.MustParseMap(clients[0].Map()),
			config.Dataset,
			o.share,
		)
	}

	result, err := bench.Run(ctx, target, config)
	if err != nil {
		return err
	}
	result.ClientCount, result.Routes = callerCount, clients.CountRoutes()
	if o.resultPath != "" {
		err = result.WriteFile(o.resultPath)
	}
	return errors.Join(err, reportSummary(env, result.Summarize(0), printBenchSummary))
}
