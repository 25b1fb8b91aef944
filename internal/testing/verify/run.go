// Package verify tests the guarantees of the index on a region of real processes.
// It combines a recorded load (package load), injected faults (package faults),
// and the checks of the resulting history (package check).
package verify

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/vokara/cellindex/internal/testing/verify/check"
	"github.com/vokara/cellindex/internal/testing/verify/faults"
)

// Result is the outcome of a run.
type Result struct {
	*check.Report
	FaultCounts map[faults.Kind]int `json:"fault_counts,omitempty"`
}

// RunRandomFaults runs an experiment that injects kinds for at least duration.
func RunRandomFaults(ctx context.Context, config Config, kinds []faults.Kind, duration time.Duration) (*Result, error) {
	var faultCounts map[faults.Kind]int
	report, err := RunExperiment(ctx, config, func(ctx context.Context, e *Experiment) (err error) {
		injector := faults.Injector{
			Region:         e.Region,
			Rules:          e.Rules,
			Buckets:        e.Load.Buckets(),
			CompareDigests: e.compareDigests,
			DeclareOutage:  e.DeclareOutage,
			Random:         rand.New(rand.NewPCG(config.Seed, 0)),
			Logger:         config.Region.Logger,
		}
		faultCounts, err = injector.Run(ctx, kinds, duration)
		return err
	})
	if report == nil {
		return nil, err
	}
	return &Result{report, faultCounts}, err
}
