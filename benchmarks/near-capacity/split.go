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
	maxSplitDuration = 3 * time.Minute
	// handoffPollInterval is the resolution of the time of the last handoff.
	handoffPollInterval = 250 * time.Millisecond
	// backlogDuration lets the calls that queued during the overload end.
	backlogDuration = bench.DefaultCallTimeout
	// idleDuration lets the control cell forget the measurement of the saturation rate.
	idleDuration = 10 * time.Second
	rampDuration = 30 * time.Second
	// busyBucketDuration is about that of an automatic split.
	busyBucketDuration = time.Minute
	// movedBucketCount keeps each bucket below the limit at which it would be split.
	movedBucketCount = 32
)

// prepareHotCell returns a load of bucketCount new buckets in one cell, at loadFactor times its saturation rate.
func (e *experiment) prepareHotCell(
	ctx context.Context, name string, bucketCount int, loadFactor float64,
) (hot load, err error) {
	hot.targets = e.targets
	hot.dataset, err = e.preloadDataset(ctx, e.splitObjectCount, func(spec *workload.Spec) {
		spec.Name, spec.ObjectsPerBucket = name, float64(e.splitObjectCount/bucketCount)
		spec.BucketSizeSkew, spec.BucketPopularitySkew = 0, 0
		// With more reads, the generators of one machine saturate soon after the cell.
		spec.Mix = workload.Mix{Get: 1, Put: 1}
	})
	if err != nil {
		return hot, err
	}
	if err := cmp.Or(e.gatherBuckets(ctx, hot.dataset), e.runCommand(ctx, "automation", "pause")); err != nil {
		return hot, err
	}
	saturated, err := hot.measureDuring(ctx, saturationDuration/2, waitFor(saturationDuration))
	if err != nil {
		return hot, err
	}
	e.report.addRow("saturation before "+name, saturated)
	if e.sustainedDuration > 0 {
		if saturated, err = hot.measureDuring(ctx, warmupDuration, waitFor(e.sustainedDuration)); err != nil {
			return hot, err
		}
		e.report.addRow("sustained before "+name, saturated)
	}
	hot.rate = cmp.Or(e.hotCellRate, loadFactor*saturated.Summarize(0).AchievedRate)
	return hot, cmp.Or(waitFor(idleDuration)(ctx), e.runCommand(ctx, "automation", "resume"))
}

// gatherBuckets moves the buckets of dataset to the cell of the first.
func (e *experiment) gatherBuckets(ctx context.Context, dataset *workload.Dataset) error {
	destination := e.clients.Locate(dataset.Buckets[0].Account, dataset.Buckets[0].Name)
	for _, bucket := range dataset.Buckets {
		if e.clients.Locate(bucket.Account, bucket.Name) == destination {
			continue
		}
		err := e.runCommand(ctx, "bucket", "move", bucket.Account+"/"+bucket.Name, "--to", destination.String())
		if err != nil {
			return err
		}
	}
	return nil
}

// measureRamp raises the load of one bucket from nothing to more than its cell carries, and then keeps it.
func (e *experiment) measureRamp(ctx context.Context, name string) error {
	hot, err := e.prepareHotCell(ctx, name, 1, splitLoadFactor)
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
	hot, err := e.prepareHotCell(ctx, name, 1, splitLoadFactor)
	if err != nil {
		return err
	}
	var firstHandoff, lastHandoff time.Duration
	result, err := hot.measureDuring(ctx, 0, func(ctx context.Context) error {
		startTime := time.Now()
		if err := e.waitUntilSpread(ctx, hot.dataset); err != nil {
			return err
		}
		printHandoffTime(name, startTime)
		firstHandoff = time.Since(startTime)
		lastHandoffTime, err := e.waitUntilHandoffsEnd(ctx, hot.dataset)
		lastHandoff = lastHandoffTime.Sub(startTime)
		return err
	})
	if err != nil {
		return err
	}
	fmt.Printf("%s: last handoff after %.1f s\n", name, lastHandoff.Seconds())
	addInterval := func(event string, start, end time.Duration) {
		interval := *result
		interval.Timeline = result.Timeline[start/time.Second : min(int(end/time.Second), len(result.Timeline))]
		e.report.addRow(event, &interval)
	}
	reliefTime, endTime := firstHandoff+backlogDuration, time.Duration(len(result.Timeline))*time.Second
	addInterval(name, 0, reliefTime)
	addInterval("after "+name, reliefTime, reliefTime+recoveryDuration)
	addInterval("after last handoff", lastHandoff, endTime)
	addInterval("whole "+name, 0, endTime)
	return nil
}

// measureAutomaticSplit offers one bucket -load of its saturation rate, which its cell can carry, while it splits.
func (e *experiment) measureAutomaticSplit(ctx context.Context, name string) error {
	return e.measureRelief(ctx, name, 1)
}

// measureAutomaticMove divides that load between buckets which the balancer moves whole.
func (e *experiment) measureAutomaticMove(ctx context.Context, name string) error {
	return e.measureRelief(ctx, name, movedBucketCount)
}

func (e *experiment) measureRelief(ctx context.Context, name string, bucketCount int) error {
	hot, err := e.prepareHotCell(ctx, name, bucketCount, e.loadFraction)
	if err != nil {
		return err
	}
	result, err := hot.measureDuring(ctx, 0, func(ctx context.Context) error {
		startTime := time.Now()
		if err := e.waitUntilSpread(ctx, hot.dataset); err != nil {
			return err
		}
		printHandoffTime(name, startTime)
		lastHandoffTime, err := e.waitUntilHandoffsEnd(ctx, hot.dataset)
		fmt.Printf("%s: last handoff after %.1f s\n", name, lastHandoffTime.Sub(startTime).Seconds())
		return err
	})
	if result != nil {
		e.report.addRow(name, result)
	}
	return err
}

// measureWithoutSplit is the control of measureAutomaticSplit: the same load, with automation paused.
func (e *experiment) measureWithoutSplit(ctx context.Context, name string) error {
	hot, err := e.prepareHotCell(ctx, name, 1, e.loadFraction)
	if err != nil {
		return err
	}
	if err := e.runCommand(ctx, "automation", "pause"); err != nil {
		return err
	}
	return cmp.Or(e.measureLoad(ctx, name, hot, 0, busyBucketDuration), e.runCommand(ctx, "automation", "resume"))
}

func printHandoffTime(event string, startTime time.Time) {
	fmt.Printf("%s: first handoff after %.1f s\n", event, time.Since(startTime).Seconds())
}

// waitUntilSpread returns once dataset has buckets or partitions in two cells.
func (e *experiment) waitUntilSpread(ctx context.Context, dataset *workload.Dataset) error {
	for deadline := time.Now().Add(maxSplitDuration); time.Now().Before(deadline); {
		if err := waitFor(time.Second)(ctx); err != nil {
			return err
		}
		partitions := e.fetchPartitions(ctx, dataset)
		if slices.ContainsFunc(partitions, func(route routing.Route) bool { return route.Cell != partitions[0].Cell }) {
			return nil
		}
	}
	status, err := e.region.FetchStatus(ctx)
	return cmp.Or(err, fmt.Errorf("nothing left the cell within %v: %v", maxSplitDuration, status.GetProblems()))
}

// waitUntilHandoffsEnd returns the time at which it saw the last handoff of dataset, which must just have had one.
// It waits until no move is announced and that handoff is backlogDuration + recoveryDuration old.
func (e *experiment) waitUntilHandoffsEnd(ctx context.Context, dataset *workload.Dataset) (time.Time, error) {
	listCells := func(partitions []routing.Route) (cells []routing.CellID) {
		for _, route := range partitions {
			cells = append(cells, route.Cell)
		}
		// A new boundary alone is no handoff.
		return slices.Compact(cells)
	}
	isMoving := func(route routing.Route) bool { return route.MoveDestination != 0 }
	cells, lastHandoffTime := listCells(e.fetchPartitions(ctx, dataset)), time.Now()
	for deadline := time.Now().Add(2 * maxSplitDuration); time.Now().Before(deadline); {
		if err := waitFor(handoffPollInterval)(ctx); err != nil {
			return lastHandoffTime, err
		}
		partitions := e.fetchPartitions(ctx, dataset)
		if currentCells := listCells(partitions); !slices.Equal(currentCells, cells) {
			cells, lastHandoffTime = currentCells, time.Now()
		}
		hasRecovered := time.Since(lastHandoffTime) >= backlogDuration+recoveryDuration
		if hasRecovered && !slices.ContainsFunc(partitions, isMoving) {
			return lastHandoffTime, nil
		}
	}
	return lastHandoffTime, fmt.Errorf("the moves did not end within %v of the first handoff", 2*maxSplitDuration)
}

// fetchPartitions returns the routes of the buckets of dataset. After a failed refresh, they are the previous ones.
func (e *experiment) fetchPartitions(ctx context.Context, dataset *workload.Dataset) (partitions []routing.Route) {
	_ = e.clients[0].RefreshMap(ctx) // The callers poll.
	routingMap := routing.MustParseMap(e.clients[0].Map())
	for _, bucket := range dataset.Buckets {
		key := routingMap.Hasher().Key(bucket.Account, bucket.Name)
		partitions = append(partitions, routingMap.ListPartitions(key)...)
	}
	return partitions
}
