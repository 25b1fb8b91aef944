package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

const (
	splitObjectCount = 500_000
	// splitLoadFactor multiplies the saturation rate of the bucket's one cell.
	splitLoadFactor  = 1.2
	maxSplitDuration = time.Minute
	// backlogDuration lets the calls that queued during the overload end.
	backlogDuration = bench.DefaultCallTimeout
)

// measureSplit overloads one bucket, and reports its calls until it has split by itself, and afterwards.
func (e *experiment) measureSplit(ctx context.Context, name string) error {
	dataset, err := e.preloadDataset(ctx, splitObjectCount, func(spec *workload.Spec) {
		spec.Name, spec.ObjectsPerBucket = name, splitObjectCount
		// With more reads, the generators of one machine saturate soon after the cell.
		spec.Mix = workload.Mix{Get: 1, Put: 1}
	})
	if err != nil {
		return err
	}
	hot := load{targets: e.targets, dataset: dataset}
	if err := e.runCommand(ctx, "automation", "pause"); err != nil {
		return err
	}
	saturated, err := hot.measureDuring(ctx, saturationDuration/2, waitFor(saturationDuration))
	if err != nil {
		return err
	}
	e.report.addRow("saturation before "+name, saturated)
	if err := e.runCommand(ctx, "automation", "resume"); err != nil {
		return err
	}
	var overloadSecondCount int
	hot.rate = splitLoadFactor * saturated.Summarize(0).AchievedRate
	result, err := hot.measureDuring(ctx, 0, func(ctx context.Context) error {
		startTime := time.Now()
		if err := e.waitUntilSpread(ctx, dataset.Buckets[0].Account, dataset.Buckets[0].Name); err != nil {
			return err
		}
		overloadSecondCount = int((time.Since(startTime) + backlogDuration).Seconds())
		return waitFor(backlogDuration + recoveryDuration)(ctx)
	})
	if err != nil {
		return err
	}
	after := *result
	result.Timeline, after.Timeline = result.Timeline[:overloadSecondCount], result.Timeline[overloadSecondCount:]
	e.report.addRow(name, result)
	e.report.addRow("after "+name, &after)
	return nil
}

// waitUntilSpread returns once the bucket has partitions in two cells.
func (e *experiment) waitUntilSpread(ctx context.Context, account, bucket string) error {
	for deadline := time.Now().Add(maxSplitDuration); time.Now().Before(deadline); {
		if err := waitFor(time.Second)(ctx); err != nil {
			return err
		}
		_ = e.clients[0].RefreshMap(ctx) // The next iteration repeats it.
		routingMap := routing.MustParseMap(e.clients[0].Map())
		partitions := routingMap.ListPartitions(routingMap.Hasher().Key(account, bucket))
		if partitions[0].Cell != partitions[len(partitions)-1].Cell {
			return nil
		}
	}
	status, err := e.region.FetchStatus(ctx)
	return cmp.Or(err, fmt.Errorf("the bucket was not split within %v: %v", maxSplitDuration, status.GetProblems()))
}
