package cli

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokara/cellindex/internal/testing/verify"
	"github.com/vokara/cellindex/internal/testing/verify/blastradius"
	"github.com/vokara/cellindex/internal/testing/verify/check"
)

// caseResult is the outcome of one blastradius.Case.
type caseResult struct {
	Name string `json:"name"`
	*check.Report
	// Error is empty if the case has passed.
	Error string `json:"error,omitempty"`
}

func newVerifyBlastRadiusCommand(env *environment) *cobra.Command {
	config := verify.Config{CallsPerSecond: 500}
	var names []string
	dataSize := byteSize(1 << 30)
	command := &cobra.Command{
		Use:   "blast-radius",
		Short: "Check that no single command, setting, request or rack stops a region",
		Long: `For each case, start a new region on this machine and apply one mistake or failure
under load. The region must refuse or contain it, and answer every call correctly
and in time. The command exits 1 if a case fails. It never touches the region at
--endpoints.

  too-many-cells        "init" and "cell add" with 6,000 cells on 9 nodes are refused
  pause-and-cancel      Operations change no placement while automation is paused,
                        or after their cancellation
  mass-removal          Taking 6 of 9 nodes, or 5 of 6 cells, needs --confirm-count
  failed-canary         "maintenance end" fails for a node that does not return
  cloned-region         Copies of all nodes run in isolation, and then reach the region
  full-rack             One rack restarts with a disk reserve of 8 PiB
  unreachable-rack      Clients cannot reach one rack, and the control cell is down
  wrong-advertise       A node advertises an address on which it does not listen
  oversized-request     Twelve DeleteObjects with millions of entries are refused, and
                        no process exceeds 512 MiB
  memory-budget         Nodes with 25 replicas stay within a budget of 512 MiB
  bad-sector            A follower with an unreadable sector in each table is rebuilt
  degraded-destination  A follower and then the leader of a move's destination fail`,
		Example: "  cellindex verify blast-radius --cases full-rack,unreachable-rack --max-call-duration 2s",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cases, err := blastradius.FindCases(names)
			if err != nil {
				return withExitCode(exitUsage, err)
			}
			return runVerification(env, config, func(config verify.Config) error {
				var results []caseResult
				for _, c := range cases {
					env.logger.Info("running case", "name", c.Name)
					report, err := c.Run(command.Context(), config, int64(dataSize))
					results = append(results, newCaseResult(c.Name, report, err))
					if command.Context().Err() != nil {
						break
					}
				}
				return printCaseResults(env, results)
			})
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&names, "cases", blastradius.ListNames(), "`NAME,...` of the cases to run")
	flags.Var(&dataSize, "data-size", "Data that memory-budget and degraded-destination write")
	addExperimentFlags(flags, &config)
	return command
}

func newCaseResult(name string, report *check.Report, err error) caseResult {
	result := caseResult{Name: name, Report: cmp.Or(report, &check.Report{})}
	if count := len(result.Violations); count > 0 {
		err = errors.Join(err, fmt.Errorf("%d violations; the first is %v", count, result.Violations[0]))
	}
	if err != nil {
		result.Error = err.Error()
	}
	return result
}

// printCaseResults returns the errors of the failed cases.
func printCaseResults(env *environment, results []caseResult) (err error) {
	rows := table{{"CASE", "RESULT", "CALLS", "FAILED", "SLOWEST"}}
	for _, result := range results {
		outcome, total := "passed", result.Total
		if result.Error != "" {
			outcome, err = "failed", errors.Join(err, fmt.Errorf("%s: %s", result.Name, result.Error))
		}
		slowest := total.SlowestCall.Round(time.Millisecond).String()
		rows.addRow(result.Name, outcome, fmt.Sprint(total.CallCount), fmt.Sprint(total.FailedCallCount), slowest)
	}
	return errors.Join(printResult(env, map[string][]caseResult{"cases": results}, rows.print), err)
}
