package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vokara/cellindex/internal/testing/scenario"
)

func newScenarioExecuteCommand(env *environment) *cobra.Command {
	var options scenario.Options
	var hostName string
	var omitsReport bool
	command := &cobra.Command{
		Use:   "execute LAYOUT [SCENARIO...]",
		Short: "Perform this machine's part of scenarios; run it on every host at once",
		Long: `Perform this machine's part of the scenarios, according to its line in the host
list. Run the same command on every host, within 3 minutes. The first generator
stores all results and prints one line. The region keeps running afterwards.

The scenario "create" replaces the region, and "restart" kills and starts every
node. Without SCENARIO, the command creates a region and runs every scenario that
has no external fault. "scenario faults" lists those that you must inject. After
a power loss, repeat the command on the affected hosts.`,
		Example: "  cellindex scenario execute scenarios/dense.yaml create steady \\\n" +
			"    --hosts hosts --certificates certs --data-dir /data",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			plan, err := buildScenarioPlan(options, arguments, scenario.Standalone)
			if err != nil {
				return err
			}
			tuneGeneratorHeap()
			records, err := scenario.Execute(command.Context(), plan, hostName)
			if err != nil || len(records) == 0 || omitsReport {
				return err
			}
			return printScenarioReport(env, scenario.NewReport(records), plan.Skipped, nil)
		},
	}
	addExecutionFlags(command, &options)
	addOwnHostFlag(command, &hostName)
	flags := command.Flags()
	flags.StringVar(&options.CertificatesDirectory, "certificates", "", "`DIR` that \"scenario certificates\" wrote")
	flags.BoolVar(&omitsReport, "no-report", false, "Print nothing, and exit 0 whenever all steps have run")
	requireFlags(command, "certificates")
	return command
}

func newScenarioCertificatesCommand() *cobra.Command {
	var hostsFile string
	command := &cobra.Command{
		Use:     "certificates DIR",
		Short:   "Write the certificate of each host to DIR/HOST, for \"scenario execute\"",
		Example: "  cellindex scenario certificates certs --hosts hosts",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			hosts, err := scenario.LoadHosts(hostsFile)
			if err != nil {
				return withExitCode(exitUsage, err)
			}
			return scenario.IssueCertificates(arguments[0], hosts)
		},
	}
	addHostsFlag(command, &hostsFile)
	return command
}

func newScenarioStopCommand() *cobra.Command {
	var dataDirectory, hostName string
	command := &cobra.Command{
		Use:     "stop",
		Short:   "Stop the scenario and the node of this machine, and keep their data",
		Example: "  cellindex scenario stop --data-dir /data",
		Args:    cobra.NoArgs,
		Run:     func(*cobra.Command, []string) { scenario.Stop(dataDirectory, hostName) },
	}
	addScenarioDataFlag(command, &dataDirectory)
	addOwnHostFlag(command, &hostName)
	return command
}

// scheduledFault is a row of "scenario faults".
type scheduledFault struct {
	Seconds   float64  `json:"seconds"`
	Operation string   `json:"operation"`
	Hosts     []string `json:"hosts"`
}

func newScenarioFaultsCommand(env *environment) *cobra.Command {
	var options scenario.Options
	command := &cobra.Command{
		Use:   "faults LAYOUT SCENARIO",
		Short: "List the faults to inject while \"scenario execute\" runs a scenario",
		Long: `List the external faults of a scenario, with their times after the start of a
"scenario execute" that runs it first, on a healthy region. A fault may be up to
45 s late, and the load continues until it has happened.`,
		Example: "  cellindex scenario faults scenarios/dense.yaml power-loss --hosts hosts",
		Args:    cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			plan, err := buildScenarioPlan(options, arguments, scenario.Standalone)
			if err != nil {
				return err
			}
			faults, rows := []scheduledFault{}, table{{"SECONDS", "OPERATION", "HOSTS"}}
			for _, step := range plan.Steps {
				for _, fault := range plan.ListExternalFaults(step) {
					seconds, names := (plan.Layout.StartDelay + fault.At).Seconds(), fault.Hosts.ListNames()
					faults = append(faults, scheduledFault{seconds, fault.Operation, names})
					rows.addRow(fmt.Sprint(seconds), fault.Operation, strings.Join(names, " "))
				}
			}
			return printResult(env, faults, rows.print)
		},
	}
	addPlanFlags(command, &options)
	return command
}
