// Package verify tests the guarantees of the index on a region of real processes.
// It combines a recorded load (package load), injected faults (package faults),
// and the checks of the resulting history (package check).
package verify

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/testing/verify/changes"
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
	// ChangeCount is the number of changes whose replay has been compared with an export.
	ChangeCount int `json:"change_count,omitempty"`
}

// RunRandomFaults runs an experiment that injects kinds for at least duration.
func RunRandomFaults(ctx context.Context, config Config, kinds []faults.Kind, duration time.Duration) (*Result, error) {
	result := &Result{}
	var lockViolations, feedViolations []check.Violation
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
		feedLoad, err := changes.Start(ctx, changes.Config{
			Client: connected, Seed: config.Seed, HasRecoveries: slices.Contains(kinds, "recover-cell"),
		})
		if err != nil {
			return err
		}
		defer feedLoad.Stop()
		const lockedBucket, feedBucket = locks.Account + "/" + locks.Bucket, changes.Account + "/" + changes.Bucket
		injector := faults.Injector{
			Region:  e.Region,
			Rules:   e.Rules,
			Buckets: append(e.Load.Buckets(), lockedBucket, feedBucket),
			ChooseKey: func(bucket string, random *rand.Rand) string {
				switch bucket {
				case lockedBucket:
					return locks.ChooseKey(random)
				case feedBucket:
					return changes.ChooseKey(random)
				default:
					return e.Load.ChooseKey(bucket, random)
				}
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
		var feedErr error
		feedViolations, result.ChangeCount, feedErr = feedLoad.Finish(ctx)
		lockViolations, result.LockCount, err = lockLoad.Finish(ctx)
		return errors.Join(feedErr, err)
	})
	if report == nil {
		return nil, err
	}
	result.Report, report.Violations = report, slices.Concat(report.Violations, lockViolations, feedViolations)
	return result, err
}
