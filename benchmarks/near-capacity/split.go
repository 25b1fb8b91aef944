package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

const (
	// splitLoadFactor multiplies the saturation rate of the bucket's one cell.
	splitLoadFactor  = 1.2
	maxSplitDuration = time.Minute
	// backlogDuration lets the calls that queued during the overload end.
	backlogDuration = bench.DefaultCallTimeout
	// idleDuration lets the control cell forget the measurement of the saturation rate.
	idleDuration = 10 * time.Second
	rampDuration = 30 * time.Second
)

// prepareHotBucket returns a load of one new bucket, at splitLoadFactor times its measured saturation rate.
func (e *experiment) prepareHotBucket(ctx context.Context, name string) (hot load, err error) {
	hot.targets = e.targets
	hot.dataset, err = e.preloadDataset(ctx, e.splitObjectCount, func(spec *workload.Spec) {
		spec.Name, spec.ObjectsPerBucket = name, float64(e.splitObjectCount)
		// With more reads, the generators of one machine saturate soon after the cell.
		spec.Mix = workload.Mix{Get: 1, Put: 1}
	})
	if err != nil {
		return hot, err
	}
	if err := e.runCommand(ctx, "automation", "pause"); err != nil {
		return hot, err
	}
	saturated, err := hot.measureDuring(ctx, saturationDuration/2, waitFor(saturationDuration))
	if err != nil {
		return hot, err
	}
	e.report.addRow("saturation before "+name, saturated)
	hot.rate = splitLoadFactor * saturated.Summarize(0).AchievedRate
	return hot, cmp.Or(waitFor(idleDuration)(ctx), e.runCommand(ctx, "automation", "resume"))
}

// measureRamp raises the load of one bucket from nothing to more than its cell carries, and then keeps it.
func (e *experiment) measureRamp(ctx context.Context, name string) error {
	hot, err := e.prepareHotBucket(ctx, name)
	if err != nil {
		return err
	}
	rising := hot
	rising.rate, rising.finalRate, rising.duration = float64(len(hot.targets)), hot.rate, rampDuration
	return cmp.Or(e.measureLoad(ctx, name, rising, 0, rampDuration),
		e.measureLoad(ctx, "after "+name, hot, 0, recoveryDuration))
}

// measureSplit overloads one bucket, and reports its calls until it has split by itself, and afterwards.
func (e *experiment) measureSplit(ctx context.Context, name string) error {
	hot, err := e.prepareHotBucket(ctx, name)
	if err != nil {
		return err
	}
	var overloadSecondCount int
	result, err := hot.measureDuring(ctx, 0, func(ctx context.Context) error {
		startTime := time.Now()
		if err := e.waitUntilSpread(ctx, hot.dataset.Buckets[0].Account, hot.dataset.Buckets[0].Name); err != nil {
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
		if slices.ContainsFunc(partitions, func(route routing.Route) bool { return route.Cell != partitions[0].Cell }) {
			return nil
		}
	}
	status, err := e.region.FetchStatus(ctx)
	return cmp.Or(err, fmt.Errorf("the bucket was not split within %v: %v", maxSplitDuration, status.GetProblems()))
}
