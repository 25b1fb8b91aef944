package main

import (
	"context"

	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

// measureOneBucket reports the saturation rates of one bucket: for the loads that no split can spread, and for
// random PUTs before and after it is split over all cells.
func (e *experiment) measureOneBucket(ctx context.Context, name string) error {
	dataset, err := e.preloadDataset(ctx, e.splitObjectCount, func(spec *workload.Spec) {
		spec.Name, spec.ObjectsPerBucket, spec.HotBucketFraction = name, float64(e.splitObjectCount), 1
	})
	if err != nil {
		return err
	}
	measureMix := func(row string, editSpec func(*workload.Spec)) error {
		edited := *dataset
		editSpec(&edited.Spec)
		return e.measureLoad(ctx, row, load{targets: e.targets, dataset: &edited}, warmupDuration, saturationDuration)
	}
	putRandomKeys := func(spec *workload.Spec) { spec.Mix, spec.KeyPopularitySkew = workload.Mix{Put: 1}, 0 }
	steps := []func() error{
		func() error { return e.runCommand(ctx, "automation", "splits", "off") },
		func() error {
			return measureMix("GETs of one key", func(spec *workload.Spec) {
				spec.Mix, spec.HotKeyFraction = workload.Mix{Get: 1}, 1
			})
		},
		func() error { return measureMix("random PUTs, one cell", putRandomKeys) },
	}
	address := dataset.Buckets[0].Account + "/" + dataset.Buckets[0].Name
	for range e.regionConfig.CellCount - 1 {
		steps = append(steps, func() error { return e.runCommand(ctx, "bucket", "split", address) })
	}
	steps = append(steps,
		func() error { return measureMix("random PUTs, all cells", putRandomKeys) },
		func() error {
			return measureMix("ascending PUTs", func(spec *workload.Spec) { spec.AscendingPutFraction = 1 })
		},
	)
	for _, runStep := range steps {
		if err := runStep(); err != nil {
			return err
		}
	}
	return nil
}
