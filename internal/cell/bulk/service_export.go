package bulk

import (
	"context"
	"sync/atomic"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/rpc/bulkcall"
)

// ExportBucket implements cellindexv1.BulkServiceServer.
func (s *Service) ExportBucket(
	request *cellindexv1.ExportBucketRequest, stream cellindexv1.BulkService_ExportBucketServer,
) error {
	if err := index.ValidateExport(request); err != nil {
		return err
	}
	var progress exportProgress
	task := func(ctx context.Context, leader *cell.Leader, key routing.Key) error {
		start := routing.Position{Key: key, ObjectKey: request.FindFirstKey()}
		return cell.NewExporter(leader).ReadSnapshot(ctx, start, func(view kv.Reader, partition routing.Span) error {
			export, err := index.OpenExport(view, partition, request.Account, request.Bucket)
			if err != nil {
				return err
			}
			if err := export.SelectVersions(request); err != nil {
				return err
			}
			sender := pageSender{stream: stream, request: request, view: view, export: export, progress: &progress}
			return sender.sendPages(ctx)
		})
	}
	return s.runAsLeader(stream.Context(), request, s.exportSlots, progress.runExportTask, task)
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
		"read no version for %ds, so its disk may have stalled", exportStallSeconds)
}

// pageSender streams one snapshot.
type pageSender struct {
	stream   cellindexv1.BulkService_ExportBucketServer
	request  *cellindexv1.ExportBucketRequest
	view     kv.Reader
	export   *index.BucketExport
	progress *exportProgress
	// encoded holds the versions of the next page.
	encoded               []byte
	hasExtendedAttributes bool
}

// sendPages sends at least one page.
func (s *pageSender) sendPages(ctx context.Context) error {
	err := s.export.ScanVersions(func(version *cellindexv1.ObjectVersion) error {
		if len(s.encoded) >= bulkcall.TargetMessageSize {
			if err := s.sendPage(ctx); err != nil {
				return err
			}
		}
		s.progress.versionCount.Add(1)
		s.encoded = bulkcall.AppendVersion(s.encoded, bulkcall.PageVersionsField, version)
		s.hasExtendedAttributes = s.hasExtendedAttributes || version.ExtendedAttributes != nil
		return nil
	})
	if err != nil {
		return err
	}
	return s.sendPage(ctx)
}

func (s *pageSender) sendPage(ctx context.Context) error {
	page := s.export.NewPage()
	if err := s.checkCallerKnowsFields(page); err != nil {
		return err
	}
	page.Next, page.ChangeCursor = s.export.GetNextPosition(), []byte{}
	if keys, isEmpty := s.export.GetBegunKeys(); !isEmpty {
		var err error
		if page.ChangeCursor, err = cell.ReadChangeCursor(s.view, keys); err != nil {
			return err
		}
	}
	page.ProtoReflect().SetUnknown(s.encoded)
	s.progress.isSending.Store(true)
	defer s.progress.isSending.Store(false)
	s.encoded = s.encoded[:0] // Send marshals the page before it returns.
	return bulkcall.SendPage(ctx, s.stream, page)
}

// checkCallerKnowsFields refuses a page that the previous release, which sends no keys, would store in part.
func (s *pageSender) checkCallerKnowsFields(page *cellindexv1.ExportBucketResponse) error {
	switch {
	case s.request.Keys != nil:
		return nil
	case page.Snapshot.GetEnd() != "":
		return cellindexv1.NewError(cellindexv1.Error_NOT_IMPLEMENTED,
			"the bucket is split into partitions, which this command does not support; upgrade it")
	case s.hasExtendedAttributes || index.ExtractFurtherSettings(page.Configuration) != nil:
		return cellindexv1.NewError(cellindexv1.Error_NOT_IMPLEMENTED,
			"the bucket has Object Lock, documents or front-end attributes, which this command would omit; upgrade it")
	default:
		return nil
	}
}
