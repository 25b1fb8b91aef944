package cli

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/node"
	"github.com/vokara/cellindex/internal/node/replicahost"
	"github.com/vokara/cellindex/internal/node/resources"
	"github.com/vokara/cellindex/internal/storage/shipping"
	"github.com/vokara/cellindex/internal/testing/verify/faults"
)

const (
	// leadershipTransferTimeout bounds the delay between SIGTERM and the exit.
	leadershipTransferTimeout = 5 * time.Second
	predecessorExitTimeout    = 3 * time.Second
	startRetryDelay           = 20 * time.Millisecond
)

func newNodeStartCommand(env *environment) *cobra.Command {
	config := node.Config{
		SnapshotBytesPerSecond: shipping.DefaultBytesPerSecond,
		ScrubBytesPerSecond:    replicahost.DefaultScrubBytesPerSecond,
	}
	var faultRuleFile string
	var memoryBudgetBytes int64
	command := &cobra.Command{
		Use:   "start",
		Short: "Run a node",
		Long: `Run a node in the foreground. With an empty data directory it waits for
"cellindex init", or joins the region of the --join addresses. SIGTERM transfers
its leaderships before it exits.`,
		Example: `  cellindex node start --name node-1 --rack rack-1 --data-dir /var/lib/cellindex \
    --listen 10.0.1.1:7001 --certs-dir /etc/cellindex/certs --join 10.0.2.1:7001`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			defer env.logInBackground()()
			config.Credentials, config.Logger, config.BuildVersion = env.credentials, env.logger, getBuildVersion()
			config.RegionID = env.region.getID()
			if faultRuleFile != "" {
				config.FS = faults.NewFS(command.Context(), faultRuleFile)
				config.Network = faults.NewNetwork(command.Context(), faultRuleFile, config.ListenAddress)
				config.Logger = faults.WithBreakpoints(config.Logger, faultRuleFile)
			}
			budget, err := resources.NewMemoryBudget(memoryBudgetBytes, config.CacheSizeBytes)
			if err != nil {
				return withExitCode(exitUsage, err)
			}
			config.CacheSizeBytes, config.HeapBytes = budget.CacheBytes, budget.HeapBytes
			return runNode(command.Context(), env, config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.Name, "name", "", "`NAME` of the node, unique in its region")
	flags.StringVar(&config.Rack, "rack", "", "`RACK` or other failure domain of the node")
	flags.StringVar(&config.Zone, "zone", "", "Availability `ZONE` of the rack (default: none)")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`DIR` for the node's replicas; created if missing")
	flags.StringVar(&config.ListenAddress, "listen", "127.0.0.1:7001", "`HOST:PORT` for peers and clients")
	flags.StringVar(&config.AdvertiseAddress, "advertise", "",
		"`HOST:PORT` that others dial (default: the listen address)")
	flags.StringVar(&config.HTTPListenAddress, "http-listen", "",
		"`HOST:PORT` for health checks, metrics and the console (default: none)")
	flags.StringSliceVar(&config.JoinAddresses, "join", nil,
		"Addresses of any nodes of the region to join, as `HOST:PORT,...`")
	flags.BoolVar(&config.ControlOnly, "control-only", false, "Host no replicas of data cells")
	flags.Var((*byteSize)(&memoryBudgetBytes), "memory-budget",
		"Memory for caches, memtables and the heap (default: half of the machine's or cgroup's)")
	flags.Var((*byteSize)(&config.CacheSizeBytes), "cache-size",
		"Part of the memory budget for caches and memtables (default: 5/8)")
	flags.Var((*byteSize)(&config.DiskReserveBytes), "disk-reserve",
		"Free space below which writes that add data are refused (default: 2% of the disk)")
	flags.Var((*byteSize)(&config.SnapshotBytesPerSecond), "snapshot-rate",
		"Snapshot bytes sent per second, and received per second")
	flags.Var((*byteSize)(&config.ScrubBytesPerSecond), "scrub-rate", "Bytes read per second to compare replicas")
	flags.DurationVar(&config.ScrubInterval, "scrub-interval", replicahost.DefaultScrubInterval,
		"Time between two comparisons of a cell's replicas")
	flags.StringVar(&faultRuleFile, "inject-faults", "",
		"For \"cellindex verify\": obey the partitions in `FILE`, and simulate power loss on a signal")
	flags.Lookup("inject-faults").Hidden = true
	requireFlags(command, "name", "rack", "data-dir")
	return command
}

func runNode(ctx context.Context, env *environment, config node.Config) error {
	listenAddresses := []string{config.ListenAddress}
	if config.HTTPListenAddress != "" {
		listenAddresses = append(listenAddresses, config.HTTPListenAddress)
	}
	if err := env.checkListenAddresses(listenAddresses...); err != nil {
		return err
	}
	if err := config.Validate(); err != nil {
		return withExitCode(exitUsage, err)
	}
	config.Load, config.OwnsProcess = resources.StartLoadMonitor(ctx), true
	running, err := startNodeAfterPredecessor(ctx, config)
	if err != nil {
		return err
	}
	<-ctx.Done()
	env.logger.Info("node is shutting down", "node", config.Name)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leadershipTransferTimeout)
	defer cancel()
	return running.Shutdown(ctx)
}

// startNodeAfterPredecessor retries while the directory lock or a port is taken. A
// killed process holds both until the kernel has freed its memory.
func startNodeAfterPredecessor(ctx context.Context, config node.Config) (*node.Node, error) {
	ctx, cancel := context.WithTimeout(ctx, predecessorExitTimeout)
	defer cancel()
	for {
		running, err := node.Start(config)
		isTaken := errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EADDRINUSE)
		if !isTaken {
			return running, err
		}
		if !concurrent.Sleep(ctx, startRetryDelay) {
			return running, err
		}
	}
}
