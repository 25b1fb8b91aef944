package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vokara/cellindex/internal/testing/scenario"
)

var errRequiredResult = errors.New("a required result is not met")

func newScenarioCommand(env *environment) *cobra.Command {
	return newGroupCommand("scenario", "Run loads and faults on many machines, and check the results",
		newScenarioRunCommand(env),
		newScenarioCertificatesCommand(),
		newScenarioExecuteCommand(env),
		newScenarioFaultsCommand(env),
		newScenarioStopCommand(),
		newScenarioReportCommand(env),
	)
}

func addHostsFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "hosts", "", "`FILE` with lines HOST data|control|generator|backup [RACK [ZONE]]")
	requireFlags(command, "hosts")
}

func addOwnHostFlag(command *cobra.Command, name *string) {
	hostName, _ := os.Hostname() // An empty name is reported as missing from the host list.
	command.Flags().StringVar(name, "host", hostName, "`NAME` of this machine in the host list")
}

func addScenarioDataFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "data-dir", "",
		"`DIR` on each host; a new region deletes the previous one in DIR/HOST/data")
	requireFlags(command, "data-dir")
}

func addPlanFlags(command *cobra.Command, options *scenario.Options) {
	addHostsFlag(command, &options.HostsFile)
	flags := command.Flags()
	flags.StringVar(&options.Binary, "binary", "", "`PROGRAM` of the nodes and commands (default: this one)")
	flags.StringVar(&options.PreviousBinary, "previous-binary", "", "`PROGRAM` of the release from which to upgrade")
	flags.StringVar(&options.FloorBinary, "floor-binary", "", "`PROGRAM` built from benchmarks/nullservice")
	flags.StringVar(&options.S3ServerBinary, "s3-server-binary", "", "versitygw `PROGRAM`, which the backup host runs")
}

func addExecutionFlags(command *cobra.Command, options *scenario.Options) {
	addPlanFlags(command, options)
	addScenarioDataFlag(command, &options.DataDirectory)
	flags := command.Flags()
	flags.StringVar(&options.ResultsDirectory, "results-dir", "scenario-results", "`DIR` for results and logs")
	flags.StringArrayVar(&options.NodeFlags, "node-flag", nil, "`FLAG` to pass to every node; repeatable")
	flags.IntVar(&options.Port, "port", 7001, "First `PORT` of the four that each host uses")
}

// buildScenarioPlan takes the layout and the scenarios from arguments.
func buildScenarioPlan(options scenario.Options, arguments []string, mode scenario.Mode) (*scenario.Plan, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	options.LayoutFile, options.ScenarioNames = arguments[0], arguments[1:]
	options.Binary = cmp.Or(options.Binary, executable)
	for _, program := range options.ListPrograms() {
		if *program, err = exec.LookPath(*program); err != nil {
			return nil, withExitCode(exitUsage, err)
		}
	}
	plan, err := scenario.NewPlan(options, mode)
	return plan, withExitCode(exitUsage, err)
}

func newScenarioReportCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:     "report DIR...",
		Short:   "Print the table of every run whose results are in the directories",
		Example: "  cellindex scenario report scenario-results",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, directories []string) error {
			records, err := scenario.LoadRecords(directories...)
			if err != nil {
				return err
			}
			return printScenarioReport(env, scenario.NewReport(records), nil, printScenarioTable)
		},
	}
}

// printScenarioReport returns an error unless every required result is met. printRows may be nil.
func printScenarioReport(
	env *environment, report scenario.Report, skipped []string, printRows func(io.Writer, scenario.Report) error,
) error {
	summary := report.Summarize()
	if len(skipped) > 0 {
		summary += "; skipped: " + strings.Join(skipped, ", ")
	}
	err := printResult(env, report, func(output io.Writer) (err error) {
		if printRows != nil {
			err = printRows(output, report)
		}
		return errors.Join(err, printLine(summary)(output))
	})
	if err == nil && !report.HasPassed() {
		return errRequiredResult
	}
	return err
}

func printScenarioTable(output io.Writer, report scenario.Report) error {
	const maxDetailLength = 400
	rows := table{{"SCENARIO", "ACTION", "MEASURE", "RESULT", "REQUIRED", "TARGET", "VERDICT"}}
	var details table
	for _, row := range report {
		rows.addRow(row.Scenario, cmp.Or(row.Action, "-"), row.Measure, row.Value,
			cmp.Or(row.Required, "-"), cmp.Or(row.Target, "-"), cmp.Or(string(row.Verdict), "-"))
		if row.Detail != "" {
			details.addRow(fmt.Sprintf("%s: %s: %.*s", row.Scenario, row.Action, maxDetailLength, row.Detail))
		}
	}
	return printSections(output, []table{rows, details})
}
