package cli

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/vokara/cellindex/internal/testing/scenario"
)

func newScenarioRunCommand(env *environment) *cobra.Command {
	var options scenario.Options
	var hooks scenario.Hooks
	command := &cobra.Command{
		Use:   "run LAYOUT [SCENARIO...]",
		Short: "Create a region on a list of hosts, run a layout's scenarios and print their results",
		Long: `Copy this program to every host, create a region with TLS, run the scenarios of
the LAYOUT file, stop the region, and print one table of required results and
targets. Without SCENARIO, it runs each one whose programs and hooks are given.
The command exits 1 unless every required result is met.

The exec hook gets a host and a shell command, like ssh. Without it, all hosts
must be loopback addresses, and signals imitate power losses and partitions.
The fault hook gets an operation and its hosts. The operations are power-loss,
which returns once the hosts are up again, partition, end-partition, slow-disk
and end-slow-disk.`,
		Example: `  cellindex scenario run scenarios/local.yaml --hosts scenarios/local.hosts --data-dir /tmp/scenario
  cellindex scenario run scenarios/dense.yaml steady rack-loss --hosts hosts --data-dir /data \
    --exec-hook ssh --fault-hook ./inject-fault`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			plan, err := buildScenarioPlan(options, arguments, hooks.SelectMode())
			if err != nil {
				return err
			}
			records, err := scenario.Run(command.Context(), plan, hooks, env.logger)
			if len(records) == 0 {
				return err
			}
			return cmp.Or(err, printScenarioReport(env, scenario.NewReport(records), plan.Skipped, printScenarioTable))
		},
	}
	addExecutionFlags(command, &options)
	command.Flags().StringVar(&hooks.Exec, "exec-hook", "", "`COMMAND` that runs a shell command on a host")
	command.Flags().StringVar(&hooks.Fault, "fault-hook", "", "`COMMAND` that cuts power or network, or slows disks")
	return command
}
