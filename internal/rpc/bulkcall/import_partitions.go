package bulkcall

import (
	"context"
	"crypto/rand"
	"iter"
	"slices"
	"sync"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
)

// maxConcurrentPartitionCount bounds the memory of an import, which holds two batches for each partition.
const maxConcurrentPartitionCount = 8

// RangeSelector returns Source.Versions for a range of keys. Its iterators run concurrently.
type RangeSelector func(*cellindexv1.KeyRange) iter.Seq2[*cellindexv1.ObjectVersion, error]

// ImportPartitions is Import for one bucket that may be split. It fills the partitions in parallel, and so
// compares locations only within each. source.Options must have ConfirmedVersionCount. The results for report,
// which is not called concurrently, count the versions of the whole bucket.
func (c *Client) ImportPartitions(
	ctx context.Context, source Source, selectRange RangeSelector, report func(*cellindexv1.ImportResult) error,
) error {
	requestID := rand.Text()
	begun, err := c.BeginImport(ctx, &cellindexv1.BeginImportRequest{
		Account: source.Account, Bucket: source.Bucket, ImportId: source.ID, RequestId: requestID,
		Versioning: source.Versioning,
	})
	total := importTotal{versionCounts: map[string]int64{}, report: report}
	switch {
	case err != nil || begun.IsComplete:
		return err
	case len(begun.Boundaries) == 0:
		return c.Import(ctx, slices.Values([]Source{source}), report)
	}
	starts, ends := slices.Concat([]string{""}, begun.Boundaries), slices.Concat(begun.Boundaries, []string{""})
	importPartition := func(ctx context.Context, i int, start string) error {
		part := source
		part.PartitionKey, part.Versions = &start, selectRange(&cellindexv1.KeyRange{Start: start, End: ends[i]})
		return c.Import(ctx, slices.Values([]Source{part}), func(result *cellindexv1.ImportResult) error {
			return total.addResult(start, result)
		})
	}
	if err := concurrent.ForEach(ctx, maxConcurrentPartitionCount, starts, importPartition); err != nil {
		return err
	}
	_, err = c.FinishImport(ctx, &cellindexv1.FinishImportRequest{
		Account: source.Account, Bucket: source.Bucket, ImportId: source.ID, RequestId: requestID,
		VersionCount: source.Options.GetConfirmedVersionCount(), Configuration: source.Configuration,
	})
	if err != nil {
		return err
	}
	return report(&cellindexv1.ImportResult{
		Account: source.Account, Bucket: source.Bucket,
		VersionCount: source.Options.GetConfirmedVersionCount(), CompletedByRequest: true,
	})
}

// importTotal adds up the results of the partitions. It is safe for concurrent use.
type importTotal struct {
	mutex         sync.Mutex
	versionCounts map[string]int64
	versionCount  int64
	report        func(*cellindexv1.ImportResult) error
}

func (t *importTotal) addResult(start string, result *cellindexv1.ImportResult) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.versionCount += result.VersionCount - t.versionCounts[start]
	t.versionCounts[start] = result.VersionCount
	whole := result.CloneVT()
	whole.VersionCount = t.versionCount
	return t.report(whole)
}
