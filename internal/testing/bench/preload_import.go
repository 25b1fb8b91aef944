package bench

import (
	"cmp"
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

// An import holds 64 MiB, and mostly waits for its cell.
const (
	importsPerCore           = 4
	maxConcurrentImportCount = 24
)

// minRunObjectCount fills a few tables.
const minRunObjectCount = 500_000

// keyedBucket is a bucket of a data set.
type keyedBucket struct {
	routingKey routing.Key
	index      int
}

// bucketRun is buckets of one cell in the order of their routing keys. They share tables,
// and the tables of two runs do not overlap, so the result needs no compaction.
type bucketRun struct {
	buckets     []keyedBucket
	objectCount uint64
}

// preloader is one call of PreloadByImport.
type preloader struct {
	target   RegionTarget
	dataset  *workload.Dataset
	progress ProgressFunc

	mutex                 sync.Mutex
	doneCount, totalCount uint64
	reportTime            time.Time
	// occupied lists the buckets that hold other objects.
	occupied map[int]chunk
}

// PreloadByImport is like Preload, but imports whole buckets. Running it again continues
// where it stopped. A bucket that holds other objects gets its objects by PUT.
// The caller with share 0 must have created the first bucket, and split it at Dataset.ListBoundaries.
func PreloadByImport(
	ctx context.Context, target RegionTarget, dataset *workload.Dataset, share Share,
	progress ProgressFunc,
) error {
	p := &preloader{target: target, dataset: dataset, progress: progress}
	p.reportTime, p.occupied = time.Now(), map[int]chunk{}
	firstWholeIndex := 0
	if len(dataset.ListBoundaries()) > 0 {
		firstWholeIndex = 1
		if err := p.importPartitions(ctx, share); err != nil {
			return err
		}
	}
	concurrency := min(importsPerCore*runtime.GOMAXPROCS(0), maxConcurrentImportCount)
	runs := p.splitIntoRuns(p.selectBuckets(share, firstWholeIndex), concurrency)
	importRun := func(ctx context.Context, _ int, run *bucketRun) error { return p.importRun(ctx, run.buckets) }
	if err := concurrent.ForEach(ctx, concurrency, runs, importRun); err != nil {
		return err
	}
	return putChunks(ctx, target, dataset, slices.Collect(maps.Values(p.occupied)), func(putCount, _ uint64) {
		progress(p.doneCount+putCount, p.totalCount)
	})
}

// selectBuckets returns a range of routing keys with an equal share of the objects. It
// ignores the cells, about which the generators' routing maps can differ.
func (p *preloader) selectBuckets(share Share, firstIndex int) (selected []keyedBucket) {
	hasher := routing.MustParseMap(p.target.Map()).Hasher()
	buckets := make([]keyedBucket, len(p.dataset.Buckets)-firstIndex)
	var objectCount, precedingCount uint64
	for i, bucket := range p.dataset.Buckets[firstIndex:] {
		buckets[i] = keyedBucket{hasher.Key(bucket.Account, bucket.Name), firstIndex + i}
		objectCount += bucket.ObjectCount
	}
	slices.SortFunc(buckets, func(a, b keyedBucket) int { return a.routingKey.Compare(b.routingKey) })
	for _, bucket := range buckets {
		size := p.dataset.Buckets[bucket.index].ObjectCount
		if int(precedingCount*uint64(share.Count)/objectCount) == share.Index {
			selected, p.totalCount = append(selected, bucket), p.totalCount+size
		}
		precedingCount += size
	}
	return selected
}

// splitIntoRuns returns enough runs for concurrency imports. The largest come first, so that all end together.
func (p *preloader) splitIntoRuns(buckets []keyedBucket, concurrency int) (runs []*bucketRun) {
	var run *bucketRun
	var runCell routing.CellID
	for _, keyed := range buckets {
		bucket := &p.dataset.Buckets[keyed.index]
		cell := p.target.Locate(bucket.Account, bucket.Name)
		if run == nil || cell != runCell || run.objectCount > max(p.totalCount/uint64(concurrency), minRunObjectCount) {
			run, runCell = &bucketRun{}, cell
			runs = append(runs, run)
		}
		run.buckets, run.objectCount = append(run.buckets, keyed), run.objectCount+bucket.ObjectCount
	}
	slices.SortFunc(runs, func(a, b *bucketRun) int { return cmp.Compare(b.objectCount, a.objectCount) })
	return runs
}

func (p *preloader) importRun(ctx context.Context, buckets []keyedBucket) error {
	sources := func(yield func(client.ImportSource) bool) {
		for _, bucket := range buckets {
			if !yield(p.newSource(bucket.index)) {
				return
			}
		}
	}
	remaining, reportedCount := buckets, int64(0)
	return p.target.ImportBuckets(ctx, sources, func(result *cellindexv1.ImportResult) error {
		if p.dataset.Buckets[remaining[0].index].Name != result.Bucket {
			remaining, reportedCount = remaining[1:], 0
		}
		addedCount := result.VersionCount - reportedCount
		reportedCount = result.VersionCount
		return p.recordResult(remaining[0].index, uint64(addedCount), result.Error)
	})
}

func (p *preloader) newSource(bucketIndex int) client.ImportSource {
	bucket := &p.dataset.Buckets[bucketIndex]
	source := client.ImportSource{
		Account:  bucket.Account,
		Bucket:   bucket.Name,
		ID:       p.dataset.IdentifyContent(bucketIndex),
		Versions: p.dataset.IterateVersions(bucketIndex, nil),
		// The locations of a data set are distinct, so the cell need not store and compare them.
		Options: &cellindexv1.ImportOptions{
			AllowSharedLocations: true, AcceptFreedLocations: true,
			ConfirmedVersionCount: new(int64(bucket.ObjectCount)),
		},
	}
	if bucket.IsVersioned {
		source.Versioning = cellindexv1.Bucket_ENABLED
	}
	return source
}

func (p *preloader) recordResult(bucketIndex int, addedCount uint64, rejection *cellindexv1.Error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if rejection.GetReason() == cellindexv1.Error_BUCKET_NOT_EMPTY {
		p.occupied[bucketIndex] = chunk{bucketIndex, 0, p.dataset.Buckets[bucketIndex].ObjectCount}
	} else if rejection != nil {
		return rejection
	}
	p.doneCount += addedCount
	if time.Since(p.reportTime) >= time.Second {
		p.reportTime = time.Now()
		p.progress(p.doneCount, p.totalCount)
	}
	return nil
}
