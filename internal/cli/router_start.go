package cli

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/client/clientmetrics"
	"github.com/vokara/cellindex/internal/node/resources"
	"github.com/vokara/cellindex/internal/router"
	"github.com/vokara/cellindex/internal/rpc/processmetrics"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// routerHeapBytes is twice the budget of requests in progress. The garbage collector raises it for a larger live heap.
const routerHeapBytes = 512 << 20

// routerOptions holds the flags of "router start".
type routerOptions struct {
	listenAddress, mapCacheFile, zone string
}

func (o *routerOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.listenAddress, "listen", "127.0.0.1:7000", "`HOST:PORT` to serve on")
	flags.StringVar(&o.mapCacheFile, "map-cache", "",
		"`FILE` that keeps the routing map, so that the router starts while the endpoints are down")
	addClientZoneFlag(flags, &o.zone)
}

func (o *routerOptions) newClientConfig(env *environment) client.Config {
	config := env.clientConfig()
	config.MapCacheFile, config.Zone = o.mapCacheFile, o.zone
	return config
}

func newRouterStartCommand(env *environment) *cobra.Command {
	var options routerOptions
	command := &cobra.Command{
		Use:   "start",
		Short: "Serve the index API as gRPC and JSON",
		Long: `Serve the index API on one port as gRPC and as JSON, for callers that do not use
the Go client. A router is stateless, so run as many as needed. It waits for a
routing map before it listens. SIGTERM lets the calls in progress finish.`,
		Example: "  cellindex router start --listen 127.0.0.1:7000 --endpoints 127.0.0.1:7001",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := env.checkListenAddresses(options.listenAddress); err != nil {
				return err
			}
			defer env.logInBackground()()
			budget := resources.MemoryBudget{HeapBytes: min(routerHeapBytes, resources.GetMemoryBytes())}
			go budget.TuneGarbageCollector(command.Context())
			config := options.newClientConfig(env)
			if err := config.Validate(); err != nil {
				return withExitCode(exitUsage, err)
			}
			callMetrics := clientmetrics.NewCollector()
			config.ObserveCall = callMetrics.ObserveCall
			region := startRouterClient(command.Context(), config)
			if region == nil {
				return nil
			}
			defer region.close()
			listener, err := transport.TCP{Logger: env.logger}.Listen(options.listenAddress)
			if err != nil {
				return err
			}
			env.logger.Info("router is serving", "address", listener.Addr().String())
			return router.Serve(command.Context(), listener, router.Config{
				Execute:        region.executeRequest,
				GetClient:      region.current.Load,
				CheckReadiness: region.checkConnectivity,
				Credentials:    env.credentials,
				Logger:         env.logger,
				Metrics:        processmetrics.NewHandler(getBuildVersion(), env.credentials, callMetrics),
			})
		},
	}
	options.addFlags(command.Flags())
	return command
}
