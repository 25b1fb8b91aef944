// Package verify tests the guarantees of the index on a region of real processes.
// It combines a recorded load (package load), injected faults (package faults),
// and the checks of the resulting history (package check).
package verify

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/testing/verify/check"
	"github.com/vokara/cellindex/internal/testing/verify/faults"
	"github.com/vokara/cellindex/internal/testing/verify/locks"
)

// Result is the outcome of a run.
type Result struct {
	*check.Report
	FaultCounts map[faults.Kind]int `json:"fault_counts,omitempty"`
	// LockCount is the number of acknowledged retentions and legal holds that have raced a deletion.
	LockCount int `json:"lock_count,omitempty"`
}

// RunRandomFaults runs an experiment that injects kinds for at least duration.
func RunRandomFaults(ctx context.Context, config Config, kinds []faults.Kind, duration time.Duration) (*Result, error) {
	result := &Result{}
	var lockViolations []check.Violation
	report, err := RunExperiment(ctx, config, func(ctx context.Context, e *Experiment) error {
		connected, err := client.New(ctx, e.ClientConfig())
		if err != nil {
			return err
		}
		defer connected.Close()
		lockLoad, err := locks.Start(ctx, connected, config.Seed)
		if err != nil {
			return err
		}
		defer lockLoad.Stop()
		const lockedBucket = locks.Account + "/" + locks.Bucket
		injector := faults.Injector{
			Region:  e.Region,
			Rules:   e.Rules,
			Buckets: append(e.Load.Buckets(), lockedBucket),
			ChooseKey: func(bucket string, random *rand.Rand) string {
				if bucket == lockedBucket {
					return locks.ChooseKey(random)
				}
				return e.Load.ChooseKey(bucket, random)
			},
			CompareDigests: e.compareDigests,
			DeclareOutage:  e.DeclareOutage,
			Random:         rand.New(rand.NewPCG(config.Seed, 0)),
			Logger:         config.Region.Logger,
		}
		if result.FaultCounts, err = injector.Run(ctx, kinds, duration); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, AuditTimeout)
		defer cancel()
		lockViolations, result.LockCount, err = lockLoad.Finish(ctx)
		return err
	})
	if report == nil {
		return nil, err
	}
	result.Report, report.Violations = report, append(report.Violations, lockViolations...)
	return result, err
}
