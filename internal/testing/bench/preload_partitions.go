package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	importPollInterval = 500 * time.Millisecond
	// generatorTimeout limits each wait for the other generators.
	generatorTimeout = 30 * time.Minute
)

// importPartitions fills a share of the partitions of the first bucket. All generators run at the
// same time: the first one, which has split the bucket, begins and finishes the import.
func (p *preloader) importPartitions(ctx context.Context, share Share) error {
	source := p.newSource(0)
	if share.Index > 0 {
		if err := waitForGenerators(ctx, p.checkImportHasBegun); err != nil {
			return err
		}
	}
	requestID := rand.Text()
	begun, err := p.target.BeginImport(ctx, &cellindexv1.BeginImportRequest{
		Account: source.Account, Bucket: source.Bucket, ImportId: source.ID, RequestId: requestID,
		Versioning: source.Versioning,
	})
	if err != nil || begun.IsComplete {
		return err
	}
	if len(begun.Boundaries) == 0 {
		return fmt.Errorf("bucket %s/%s is not split, expected the partitions of its workload",
			source.Account, source.Bucket)
	}
	var ranges []*cellindexv1.KeyRange
	limits := slices.Concat([]string{""}, begun.Boundaries, []string{""})
	for i, end := range limits[1:] {
		if share.Contains(i) {
			ranges = append(ranges, &cellindexv1.KeyRange{Start: limits[i], End: end})
		}
	}
	p.totalCount += p.dataset.Buckets[0].ObjectCount * uint64(len(ranges)) / uint64(len(begun.Boundaries)+1)
	err = concurrent.ForEach(ctx, runtime.GOMAXPROCS(0), ranges, p.importPartition)
	if err != nil || share.Index > 0 {
		return err
	}
	return waitForGenerators(ctx, func(ctx context.Context) (isPending bool, _ error) {
		_, err := p.target.FinishImport(ctx, &cellindexv1.FinishImportRequest{
			Account: source.Account, Bucket: source.Bucket, ImportId: source.ID, RequestId: requestID,
			VersionCount: source.Options.GetConfirmedVersionCount(),
		})
		return errors.Is(err, cellindexv1.Error_PRECONDITION_FAILED), err
	})
}

func (p *preloader) importPartition(ctx context.Context, _ int, keys *cellindexv1.KeyRange) error {
	source, reportedCount := p.newSource(0), int64(0)
	source.PartitionKey, source.Versions = &keys.Start, p.dataset.IterateVersions(0, keys)
	sources := slices.Values([]client.ImportSource{source})
	return p.target.ImportBuckets(ctx, sources, func(result *cellindexv1.ImportResult) error {
		if result.Error != nil {
			return result.Error
		}
		addedCount := result.VersionCount - reportedCount
		reportedCount = result.VersionCount
		return p.recordResult(0, uint64(addedCount), nil)
	})
}

// checkImportHasBegun relies on the first bucket being visible and empty from its first split until its import.
func (p *preloader) checkImportHasBegun(ctx context.Context) (isPending bool, _ error) {
	bucket := &p.dataset.Buckets[0]
	if err := p.target.RefreshMap(ctx); err != nil {
		return true, err
	}
	routes := routing.MustParseMap(p.target.Map())
	if len(routes.ListPartitions(routes.Hasher().Key(bucket.Account, bucket.Name))) == 1 {
		return true, fmt.Errorf("bucket %s/%s is not split", bucket.Account, bucket.Name)
	}
	request := &cellindexv1.GetBucketUsageRequest{Account: bucket.Account, Bucket: bucket.Name}
	usage, err := p.target.GetBucketUsage(ctx, request)
	if errors.Is(err, cellindexv1.Error_NO_SUCH_BUCKET) || usage.GetObjectCount() > 0 {
		return false, nil
	}
	return true, errors.Join(fmt.Errorf("the import of %s/%s has not begun", bucket.Account, bucket.Name), err)
}

// waitForGenerators repeats attempt while that is pending, and returns its last error.
func waitForGenerators(ctx context.Context, attempt func(context.Context) (isPending bool, _ error)) error {
	ctx, cancel := context.WithTimeout(ctx, generatorTimeout)
	defer cancel()
	for {
		isPending, err := attempt(ctx)
		if !isPending {
			return err
		}
		if !concurrent.Sleep(ctx, importPollInterval) {
			return fmt.Errorf("wait for the other generators: %w: %w", ctx.Err(), err)
		}
	}
}
