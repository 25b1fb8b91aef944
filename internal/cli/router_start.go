package cli

import (
	"context"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/client/clientmetrics"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/node/resources"
	"github.com/vokara/cellindex/internal/router"
	"github.com/vokara/cellindex/internal/rpc/processmetrics"
)

func newRouterStartCommand(env *environment) *cobra.Command {
	var listenAddress, mapCacheFile string
	command := &cobra.Command{
		Use:   "start",
		Short: "Serve the index API as gRPC and JSON",
		Long: `Serve the index API on one port as gRPC and as JSON, for callers that do not use
the Go client. A router is stateless, so run as many as needed. It waits for a
routing map before it listens. SIGTERM lets the calls in progress finish.`,
		Example: "  cellindex router start --listen 127.0.0.1:7000 --endpoints 127.0.0.1:7001",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := env.checkListenAddresses(listenAddress); err != nil {
				return err
			}
			go resources.TuneGarbageCollector(command.Context())
			config := env.clientConfig()
			callMetrics := clientmetrics.NewCollector()
			config.MapCacheFile, config.ObserveCall = mapCacheFile, callMetrics.ObserveCall
			region := connectWithRetries(command.Context(), config)
			if region == nil {
				return nil
			}
			defer region.Close()
			go region.ConnectAll(command.Context())
			listener, err := net.Listen("tcp", listenAddress)
			if err != nil {
				return err
			}
			env.logger.Info("router is serving", "address", listener.Addr().String())
			return router.Serve(command.Context(), listener, router.Config{
				Execute:     region.Do,
				Credentials: env.credentials,
				Logger:      env.logger,
				Metrics:     processmetrics.NewHandler(getBuildVersion(), env.credentials, callMetrics),
			})
		},
	}
	command.Flags().StringVar(&listenAddress, "listen", "127.0.0.1:7000", "`HOST:PORT` to serve on")
	command.Flags().StringVar(
		&mapCacheFile,
		"map-cache",
		"",
		"`FILE` that keeps the routing map, so that the router starts while the endpoints are down",
	)
	return command
}

// connectWithRetries returns nil if ctx ends first. After a power loss a router
// starts before the nodes do.
func connectWithRetries(ctx context.Context, config client.Config) *client.Client {
	for {
		region, err := client.New(ctx, config)
		if err == nil {
			return region
		}
		if !concurrent.Sleep(ctx, 100*time.Millisecond) {
			return region
		}
		config.Logger.Warn("router has no routing map yet", "error", err)
	}
}
