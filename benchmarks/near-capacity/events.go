package main

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const (
	steadyDuration = 6 * time.Second
	// settleDuration extends each event, because its effects can outlast it.
	settleDuration     = 3 * time.Second
	outageDuration     = 6 * time.Second
	controlRunDuration = 30 * time.Second
	overloadFactor     = 3
	recoveryDuration   = 12 * time.Second
	// The neighbors of a flood offer neighborLoadFraction of the saturation rate, and the flood all of it.
	neighborLoadFraction = 0.2
	floodDuration        = 10 * time.Second
)

// event adds the rows called name to the report of e.
type event func(e *experiment, ctx context.Context, name string) error

var events = map[string]event{
	"move":         measureOperation((*experiment).moveBucket),
	"manual-split": measureOperation((*experiment).splitBucket),
	"merge":        measureOperation((*experiment).mergeBucket),
	"no-operation": measureOperation((*experiment).waitForControlRun),
	"zone-loss":    measureOperation((*experiment).interruptZone),
	"restart":      measureOperation((*experiment).restartNodes),
	"rack-loss":    measureOperation((*experiment).interruptRack),
	"rebuild":      measureOperation((*experiment).rebuildNode),
	"drain":        measureOperation((*experiment).drainRack),
	"slow-node":    measureOperation((*experiment).slowDownNode),
	"overload":     (*experiment).measureOverload,
	"split":        (*experiment).measureSplit,
	"ramp":         (*experiment).measureRamp,
	"flood":        (*experiment).measureFlood,
	"one-bucket":   (*experiment).measureOneBucket,

	"automatic-split": (*experiment).measureAutomaticSplit,
	"automatic-move":  (*experiment).measureAutomaticMove,
	"no-split":        (*experiment).measureWithoutSplit,
}

func (e *experiment) runEvents(ctx context.Context) error {
	if e.saturationRate == 0 {
		duration := max(saturationDuration, e.sustainedDuration)
		result, err := e.newLoad(0).measureDuring(ctx, saturationDuration/2, waitFor(duration))
		if err != nil {
			return err
		}
		e.saturationRate = result.Summarize(0).AchievedRate
		e.report.addRow("saturation", result)
		if e.saturationRate == 0 {
			return fmt.Errorf("no call has succeeded: %q", result.ErrorSamples)
		}
	}
	if err := e.measureLoad(ctx, "steady", e.newLoad(e.loadFraction), steadyDuration/2, steadyDuration); err != nil {
		return err
	}
	for _, name := range e.eventNames {
		if err := events[name](e, ctx, name); err != nil {
			return fmt.Errorf("event %s: %w", name, err)
		}
	}
	return nil
}

func (e *experiment) measureLoad(ctx context.Context, name string, l load, warmup, duration time.Duration) error {
	result, err := l.measureDuring(ctx, warmup, waitFor(duration))
	if err == nil {
		e.report.addRow(name, result)
	}
	return err
}

func measureOperation(operation func(*experiment, context.Context) error) event {
	return func(e *experiment, ctx context.Context, name string) error {
		result, err := e.newLoad(e.loadFraction).measureDuring(ctx, warmupDuration, func(ctx context.Context) error {
			if err := operation(e, ctx); err != nil {
				return err
			}
			return waitFor(settleDuration)(ctx)
		})
		if err == nil {
			e.report.addRow(name, result)
		}
		return err
	}
}

func (e *experiment) runCommand(ctx context.Context, arguments ...string) error {
	_, err := e.region.RunCommand(ctx, arguments...)
	return err
}

func (e *experiment) waitUntilReplicated(ctx context.Context) error {
	// Each poll costs every node a report.
	const pollInterval = 500 * time.Millisecond
	for {
		if err := waitFor(pollInterval)(ctx); err != nil {
			return err
		}
		if status, err := e.region.FetchStatus(ctx); err == nil && devcluster.IsFullyReplicated(status) {
			return nil
		}
	}
}

func (e *experiment) moveBucket(ctx context.Context) error {
	largest := e.dataset.Buckets[0]
	return e.runCommand(ctx, "bucket", "move", largest.Account+"/"+largest.Name)
}

// splitBucket takes the second largest bucket, because moveBucket needs an unsplit one.
func (e *experiment) splitBucket(ctx context.Context) error {
	bucket := e.dataset.Buckets[min(1, len(e.dataset.Buckets)-1)]
	return e.runCommand(ctx, "bucket", "split", bucket.Account+"/"+bucket.Name)
}

// mergeBucket undoes splitBucket.
func (e *experiment) mergeBucket(ctx context.Context) error {
	bucket := e.dataset.Buckets[min(1, len(e.dataset.Buckets)-1)]
	partitions := e.fetchPartitions(ctx, &workload.Dataset{Buckets: []workload.Bucket{bucket}})
	boundary := partitions[len(partitions)-1].Span.StartKey
	return e.runCommand(ctx, "bucket", "merge", bucket.Account+"/"+bucket.Name, "--at", boundary)
}

// waitForControlRun lasts about as long as the longest operation.
func (e *experiment) waitForControlRun(ctx context.Context) error {
	return waitFor(controlRunDuration)(ctx)
}

// restartNodes is a rolling restart of the data nodes.
func (e *experiment) restartNodes(ctx context.Context) error {
	for _, node := range e.region.ListDataNodes() {
		if err := e.runCommand(ctx, "maintenance", "begin", node.Name); err != nil {
			return err
		}
		node.Terminate(syscall.SIGTERM)
		if err := node.Start(); err != nil {
			return err
		}
		if err := e.runCommand(ctx, "maintenance", "end", node.Name); err != nil {
			return err
		}
	}
	return nil
}

func (e *experiment) interruptRack(ctx context.Context) error {
	return e.interruptNodes(ctx, e.region.ListDataNodes()[0])
}

// interruptZone includes the zone's control node.
func (e *experiment) interruptZone(ctx context.Context) error {
	isInOtherZone := func(node *devcluster.Process) bool { return node.Zone != e.region.Nodes[0].Zone }
	return e.interruptNodes(ctx, slices.DeleteFunc(slices.Clone(e.region.Nodes), isInOtherZone)...)
}

func (e *experiment) interruptNodes(ctx context.Context, nodes ...*devcluster.Process) error {
	devcluster.KillAll(nodes...)
	if err := waitFor(outageDuration)(ctx); err != nil {
		return err
	}
	if err := devcluster.StartAll(nodes...); err != nil {
		return err
	}
	return e.waitUntilReplicated(ctx)
}

// rebuildNode takes the next node each time, because a rebuilt one leads few cells at first.
func (e *experiment) rebuildNode(ctx context.Context) error {
	nodes := e.region.ListDataNodes()
	e.rebuildCount++
	if err := e.region.WipeNodes(ctx, nodes[e.rebuildCount%len(nodes)]); err != nil {
		return err
	}
	return e.waitUntilReplicated(ctx)
}

// drainRack also cancels the drain once it has finished, so that the balancer refills the node during later events.
func (e *experiment) drainRack(ctx context.Context) error {
	name := e.region.ListDataNodes()[2].Name
	if err := e.runCommand(ctx, "node", "drain", name); err != nil {
		return err
	}
	return e.runCommand(ctx, "node", "drain", "--cancel", name)
}

// measureOverload adds the excess through the same clients, and reports the steady load after it.
func (e *experiment) measureOverload(ctx context.Context, name string) error {
	var excess *bench.Result
	base, err := e.newLoad(e.loadFraction).measureDuring(ctx, warmupDuration, func(ctx context.Context) (err error) {
		recoveryEndTime := time.Now().Add(setupDuration + e.overloadDuration + recoveryDuration)
		excess, err = e.newLoad(overloadFactor-e.loadFraction).measureDuring(ctx, 0, waitFor(e.overloadDuration))
		if err != nil {
			return err
		}
		return waitFor(time.Until(recoveryEndTime))(ctx)
	})
	if err != nil {
		return err
	}
	recovery, secondCount := *base, len(excess.Timeline)
	base.Timeline, recovery.Timeline = base.Timeline[:secondCount], base.Timeline[secondCount:]
	if err := base.Merge(excess); err != nil {
		return err
	}
	e.report.addRow(name, base)
	e.report.addRow("after "+name, &recovery)
	return nil
}

// measureFlood reports the other cells and the other accounts of the flooded cell, before and during the flood.
func (e *experiment) measureFlood(ctx context.Context, name string) error {
	const floodObjectCount = 100_000
	flood := load{rate: e.saturationRate}
	var err error
	flood.dataset, err = e.preloadDataset(ctx, floodObjectCount, func(spec *workload.Spec) {
		spec.Name, spec.ObjectsPerBucket = name, floodObjectCount
	})
	if err != nil {
		return err
	}
	clients, err := e.connectClients(ctx, 2*len(e.targets))
	if err != nil {
		return err
	}
	defer clients.Close()
	if flood.targets, err = e.listTargets(clients); err != nil {
		return err
	}
	neighbors, bucket := e.newLoad(neighborLoadFraction), flood.dataset.Buckets[0]
	neighbors.watchedCells = []routing.CellID{e.clients.Locate(bucket.Account, bucket.Name)}
	if err := e.measureLoad(ctx, "before "+name, neighbors, steadyDuration/2, steadyDuration); err != nil {
		return err
	}
	result, err := flood.measureDuring(ctx, 0, func(ctx context.Context) error {
		return e.measureLoad(ctx, "beside "+name, neighbors, warmupDuration, floodDuration)
	})
	if err == nil {
		e.report.addRow(name, result)
	}
	return err
}
