package bulk

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/index"
)

// ExportBucket implements cellindexv1.BulkServiceServer.
func (s *Service) ExportBucket(
	request *cellindexv1.ExportBucketRequest, stream cellindexv1.BulkService_ExportBucketServer,
) error {
	var progress exportProgress
	task := func(ctx context.Context, leader *cell.Leader, key routing.Key) error {
		start := routing.Position{Key: key, ObjectKey: request.GetPartitionKey()}
		return cell.NewExporter(leader).ReadSnapshot(ctx, start, func(view kv.Reader, partition routing.Span) error {
			if err := checkExportedPartition(request, partition); err != nil {
				return err
			}
			export, err := index.OpenExport(view, partition, request.Account, request.Bucket)
			if err != nil {
				return err
			}
			return sendPages(ctx, stream, request, export, &progress)
		})
	}
	return s.runAsLeader(stream.Context(), request, s.exportSlots, progress.runExportTask, task)
}

func checkExportedPartition(request *cellindexv1.ExportBucketRequest, partition routing.Span) error {
	switch {
	case partition.IsPartial() && request.PartitionKey == nil:
		return cellindexv1.NewError(cellindexv1.Error_NOT_IMPLEMENTED,
			"the bucket is split into partitions, which this command does not support; upgrade it")
	case partition.StartKey != request.GetPartitionKey():
		return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
			"the partition from key %q was merged during the export; repeat the export", request.GetPartitionKey())
	default:
		return nil
	}
}

// checkCallerKnowsFields refuses a page that the previous release, which sends no partition_key, would store in part.
func checkCallerKnowsFields(request *cellindexv1.ExportBucketRequest, page *cellindexv1.ExportBucketResponse) error {
	hasExtendedAttributes := func(version *cellindexv1.ObjectVersion) bool { return version.ExtendedAttributes != nil }
	if request.PartitionKey == nil && (index.ExtractFurtherSettings(page.Configuration) != nil ||
		slices.ContainsFunc(page.Versions, hasExtendedAttributes)) {
		return cellindexv1.NewError(cellindexv1.Error_NOT_IMPLEMENTED,
			"the bucket has Object Lock, documents or front-end attributes, which this command would omit; upgrade it")
	}
	return nil
}

// exportStallSeconds is how long the export of a former leader may read no version.
const exportStallSeconds = 5

// exportProgress distinguishes an export that waits for its disk from one that waits for its caller.
type exportProgress struct {
	versionCount atomic.Int64
	isSending    atomic.Bool
}

// runExportTask is like hosted.RunExport, but does not wait for a task that a stalled disk blocks regardless of
// its context. A leader with such a disk steps down, so one that merely skips many deleted keys is not affected.
// After an error, the task may still be running.
func (p *exportProgress) runExportTask(ctx context.Context, hosted *cell.Cell, task cell.LeaderTask) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- hosted.RunExport(ctx, task) }()
	// Ticks are counted, so that a pause of the process is no stall.
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for idleTickCount, previousCount := 0, int64(0); idleTickCount < exportStallSeconds; {
		select {
		case err := <-result:
			return err
		case <-ticker.C:
		}
		idleTickCount++
		if count := p.versionCount.Load(); count != previousCount || p.isSending.Load() || hosted.TermState().Serving {
			idleTickCount, previousCount = 0, count
		}
	}
	return cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE, "the export's node no longer leads the cell and has "+
		"read no version for %ds, so its disk may have stalled; repeat the export", exportStallSeconds)
}

// sendPages sends at least one page.
func sendPages(
	ctx context.Context, stream cellindexv1.BulkService_ExportBucketServer, request *cellindexv1.ExportBucketRequest,
	export *index.BucketExport, progress *exportProgress,
) error {
	var versions []*cellindexv1.ObjectVersion
	size := 0
	flush := func() error {
		page := export.NewPage(versions...)
		if err := checkCallerKnowsFields(request, page); err != nil {
			return err
		}
		versions, size = nil, 0
		progress.isSending.Store(true)
		defer progress.isSending.Store(false)
		return startOperation(func() error { return stream.Send(page) }).wait(ctx, exportIdleTimeout)
	}
	err := export.ScanVersions(func(version *cellindexv1.ObjectVersion) error {
		progress.versionCount.Add(1)
		versions, size = append(versions, version), size+version.SizeVT()
		if size < targetMessageSize {
			return nil
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}
