package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokara/cellindex/internal/testing/devcluster"
)

// devStartTimeout is twice the time in which a region must recover from a power loss.
const devStartTimeout = 3 * time.Minute

func newDevCommand(env *environment) *cobra.Command {
	config := devcluster.Config{Layout: devcluster.DefaultLayout}
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a region on this machine",
		Long: `Run a region on loopback until Ctrl-C: data nodes, 3 control-only nodes and a
router, each in its own process. A second run reuses the data and layout in DIR.

Once every cell serves, DIR/region.json lists each process with its address, PID
and command. A process that dies is not restarted; run its command to do so.`,
		Example: "  cellindex dev --data-dir /tmp/region --nodes 9 --cells 16",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if env.credentials != nil {
				return newUsageError(
					"--certs-dir", env.certsDirectory,
					"none; --tls makes dev issue its own certificates",
				)
			}
			if err := inheritLayout(&config, command.Flags().Changed); err != nil {
				return err
			}
			return runDevRegion(command.Context(), env, config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.DataDirectory, "data-dir", "cellindex-data", "`DIR` for the data and logs of all processes")
	flags.IntVar(&config.NodeCount, "nodes", config.NodeCount, "`COUNT` of data nodes")
	flags.IntVar(&config.RackCount, "racks", config.RackCount, "`COUNT` of racks")
	flags.IntVar(&config.ZoneCount, "zones", 0, "`COUNT` of availability zones, over which the racks are spread")
	flags.IntVar(&config.CellCount, "cells", config.CellCount, "`COUNT` of data cells")
	flags.IntVar(
		&config.BasePort,
		"base-port",
		config.BasePort,
		"`PORT` of the router; each node takes the next two; 0 selects free ports",
	)
	flags.DurationVar(
		&config.GarbageGracePeriod,
		"garbage-grace-period",
		config.GarbageGracePeriod,
		"`DURATION` for which garbage records are withheld",
	)
	flags.BoolVar(&config.TLS, "tls", false, "Use mutual TLS, with an operator certificate in DIR/certs/operator")
	flags.StringArrayVar(
		&config.NodeArguments,
		"node-flag",
		nil,
		"`FLAG` to pass to every node, such as --node-flag=--cache-size=1GiB; repeatable",
	)
	return command
}

// inheritLayout replaces the defaults of unset flags by the values of an existing region.
func inheritLayout(config *devcluster.Config, isSet func(flag string) bool) error {
	stored, found, err := devcluster.LoadLayout(config.DataDirectory)
	if !isSet("racks") {
		config.RackCount = max(config.RackCount, config.ZoneCount)
	}
	for flag, inherit := range map[string]func(){
		"nodes":                func() { config.NodeCount = stored.NodeCount },
		"racks":                func() { config.RackCount = stored.RackCount },
		"zones":                func() { config.ZoneCount = stored.ZoneCount },
		"cells":                func() { config.CellCount = stored.CellCount },
		"base-port":            func() { config.BasePort = stored.BasePort },
		"garbage-grace-period": func() { config.GarbageGracePeriod = stored.GarbageGracePeriod },
	} {
		if found && !isSet(flag) {
			inherit()
		}
	}
	return cmp.Or(err, withExitCode(exitUsage, config.Validate()))
}

func runDevRegion(ctx context.Context, env *environment, config devcluster.Config) (err error) {
	config.Logger = env.logger
	if config.Binary, err = os.Executable(); err != nil {
		return err
	}
	startContext, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	region, err := devcluster.Start(startContext, config)
	if err != nil {
		return err
	}
	defer region.Stop()

	warnOfZoneLimit(env, uint32(config.ZoneCount))
	descriptionFile := filepath.Join(config.DataDirectory, devcluster.DescriptionFile)
	description, err := os.ReadFile(descriptionFile)
	if err != nil {
		return err
	}
	variables := "CELLINDEX_ENDPOINTS=" + strings.Join(region.Endpoints()[:3], ",")
	if config.TLS {
		variables += " CELLINDEX_CERTS_DIR=" + region.CertsDirectory
	}
	err = printResult(env, json.RawMessage(description), table{
		{"Region:", "serving; press Ctrl-C to stop it"},
		{"CLI:", "export " + variables},
		{"Router:", region.Router.HTTPURL + " (JSON and gRPC)"},
		{"Console:", region.Nodes[0].HTTPURL},
		{"Processes:", descriptionFile},
	}.print)
	if err == nil {
		<-ctx.Done()
	}
	return err
}
