//go:build long

package backup_test

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/bench/benchtest"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

var (
	coresPerNode = flag.Int("cores-per-node", 0, "pin each data node to this many cores of its own")
	objectCount  = flag.Int("object-count", 2_000_000, "objects in the region")
	callRate     = flag.Float64("call-rate", 20_000, "calls per second")
	loadDuration = flag.Duration("load-duration", 20*time.Second, "duration of each load")
	roundCount   = flag.Int("round-count", 3, "measurements on one region")
	skipAudit    = flag.Bool("skip-audit", false, "do not read every object after a restore")
)

func startLoadedRegion(b *testing.B, cellCount int, dataset benchtest.Dataset) (*benchtest.Region, fixture) {
	region := benchtest.Start(b, devcluster.Config{Layout: devcluster.Layout{CellCount: cellCount}})
	if *coresPerNode > 0 {
		region.PinDataNodes(*coresPerNode)
	}
	region.Preload(dataset)
	return region, newFixture(b, region.Region)
}

// BenchmarkCellRestore destroys the disks of a cell under load, and restores it from an S3-compatible server.
func BenchmarkCellRestore(b *testing.B) {
	dataset := benchtest.Dataset{ObjectCount: *objectCount}
	region, f := startLoadedRegion(b, 1, dataset)
	region.RequireCLIWithoutTimeout("backup", "enable", newS3Store(b).url)
	for range *roundCount {
		run := region.StartLoad(benchtest.Load{Dataset: dataset, Rate: *callRate, Duration: time.Hour})
		run.SleepUntilOffset(*loadDuration + rand.N(time.Second))
		diskBytes := f.WaitForCell(lostCell).DiskBytes
		lossTime := time.Now()
		devcluster.KillAll(append(region.ListDataNodes(), run.Generators...)...)
		f.destroyDisks("node-1", "node-2", "node-3")
		startTime := time.Now()
		plan := f.restoreCell(lostCell)
		b.Logf("lost the last %v of writes; restored %d MiB in %v",
			lossTime.Sub(plan.BackupTime.AsTime()), diskBytes>>20, time.Since(startTime))
		f.waitForBackup()
	}
	if !*skipAudit {
		region.Audit(dataset)
	}
}

// BenchmarkBucketRestore deletes every key of a bucket, and undoes that.
func BenchmarkBucketRestore(b *testing.B) {
	dataset := benchtest.NewSingleBucketDataset(*objectCount)
	region, f := startLoadedRegion(b, 1, dataset)
	region.RequireCLIWithoutTimeout("backup", "enable", newS3Store(b).url)
	owner, bucket, _ := strings.Cut(benchtest.SingleBucket, "/")
	pages := slices.Collect(slices.Chunk(f.listKeysOf(owner, bucket), 100))
	for range *roundCount {
		beforeDeletion := formatNow()
		f.runCalls(len(pages), func(ctx context.Context, i int) error {
			request := &cellindexv1.DeleteObjectsRequest{Account: owner, Bucket: bucket}
			for _, key := range pages[i] {
				request.Objects = append(request.Objects, &cellindexv1.ObjectIdentifier{Key: key})
			}
			_, err := f.client.DeleteObjects(ctx, request)
			return err
		})
		startTime := time.Now()
		output := f.RequireCLI("bucket", "restore", benchtest.SingleBucket, "--time", beforeDeletion, "--confirm")
		b.Logf("%v: %s", time.Since(startTime), strings.TrimSpace(output))
	}
	region.Audit(dataset)
}

// BenchmarkBackupCost runs the standard mix alternately without and with backup.
func BenchmarkBackupCost(b *testing.B) {
	dataset := benchtest.Dataset{ObjectCount: *objectCount}
	region, f := startLoadedRegion(b, 8, dataset)
	measureLoad := func(name string) {
		load := benchtest.Load{Dataset: dataset, Rate: *callRate, Duration: *loadDuration}
		summary := region.StartLoad(load).WaitForResult().Summarize(0)
		require.Zero(b, summary.ErrorCount, summary.ErrorSamples)
		b.Logf("%s: p99 %.3f ms, %.1f µs of CPU per call",
			name, summary.Total.Region.P99, summary.CPUMicrosecondsPerCall)
	}
	store := newS3Store(b)
	for range *roundCount {
		region.RequireCLIWithoutTimeout("backup", "enable", store.url)
		measureLoad("with backup")
		f.RequireCLI("backup", "disable", "--confirm")
		measureLoad("without")
	}
}
