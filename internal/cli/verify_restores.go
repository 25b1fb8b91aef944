package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/verify"
	"github.com/vokara/cellindex/internal/testing/verify/dataplane"
)

func newVerifyRestoresCommand(env *environment) *cobra.Command {
	var config verify.Config
	config.Region.Layout = devcluster.Layout{NodeCount: 3, RackCount: 3, CellCount: 3}
	var duration time.Duration
	command := &cobra.Command{
		Use:   "restores",
		Short: "Check restores and garbage against a model of the data plane",
		Long: `Start a new region on this machine with backup enabled. Restore its buckets while
nodes fail, and finally its cells, while a model of the data plane frees every
delivered location. The command exits 1 if an object references freed bytes, a
location leaks, or a restored bucket differs from its earlier state.`,
		Example: "  cellindex verify restores --duration 5m",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runVerification(env, config, func(config verify.Config) error {
				result, err := dataplane.Run(command.Context(), config.Region, config.Seed, duration)
				return errors.Join(err, printResult(env, result, table{
					{"Bucket restores:", fmt.Sprint(result.BucketRestoreCount)},
					{"Refused restores:", fmt.Sprint(result.RefusedRestoreCount)},
					{"Cell restores:", fmt.Sprint(result.CellRestoreCount)},
					{"Freed locations:", fmt.Sprint(result.FreedLocationCount)},
					{"Of lost writes:", fmt.Sprint(result.LostWriteCount)},
				}.print))
			})
		},
	}
	command.Flags().DurationVar(&duration, "duration", time.Minute, "Minimum `DURATION` of the faults")
	addExperimentFlags(command.Flags(), &config)
	_ = command.Flags().MarkHidden("max-call-duration") // The model records no calls.
	return command
}
