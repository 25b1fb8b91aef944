package cell

import (
	"context"
	"errors"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/storage"
)

// ImportBatch turns segments of the imports of many buckets into a few tables and one
// log entry. It is not safe for concurrent use, and is of no use after an error.
type ImportBatch struct {
	leader  *Leader
	rows    importedRows
	imports []*index.BucketImport
	results []*cellindexv1.ImportResult
	// currentKey is that of the last segment. current is nil if its bucket was rejected.
	currentKey *routing.Key
	current    *index.BucketImport
}

// NewImportBatch returns an empty batch that the caller must close.
func (l *Leader) NewImportBatch() (*ImportBatch, error) {
	if !l.SupportsProtocol(peerpb.ProtocolV2) {
		return nil, cellindexv1.Errorf(cellindexv1.Error_NOT_IMPLEMENTED,
			"%v has a replica on a node that cannot import; finish the upgrade first", l.cell.config.ID)
	}
	if l.cell.config.IsAnyDiskFull() {
		return nil, l.cell.newDiskFullError()
	}
	return &ImportBatch{leader: l, rows: importedRows{store: l.cell.config.Store}}, nil
}

// AddSegment adds a segment that has passed index.ValidateSegment. key is its routing key.
func (b *ImportBatch) AddSegment(ctx context.Context, key routing.Key, segment *cellindexv1.ImportSegment) error {
	if b.currentKey == nil || key != *b.currentKey {
		if err := b.beginBucket(ctx, key, segment); err != nil {
			return err
		}
	}
	if b.current == nil {
		return nil
	}
	view := b.leader.cell.config.Store.NewView()
	defer view.Close()
	return b.current.AddSegment(view, segment)
}

func (b *ImportBatch) beginBucket(ctx context.Context, key routing.Key, segment *cellindexv1.ImportSegment) error {
	if b.currentKey != nil && key.Compare(*b.currentKey) < 0 {
		return cellindexv1.Errorf(cellindexv1.Error_INVALID_ARGUMENT,
			"bucket %q has routing key %v, expected one above the preceding %v", segment.Bucket, key, b.currentKey)
	}
	b.finishBucket()
	b.currentKey = &key
	if err := b.leader.checkImportable(b.leader.applied.Load(), key); err != nil {
		return err
	}
	err := b.openImport(key, segment)
	for errors.Is(err, index.ErrImportUnprepared) {
		if err := b.leader.prepareImport(ctx, key, segment); err != nil {
			return err
		}
		err = b.openImport(key, segment)
	}
	if rejection, isRejected := errors.AsType[*cellindexv1.Error](err); isRejected {
		result := &cellindexv1.ImportResult{Account: segment.Account, Bucket: segment.Bucket, Error: rejection}
		b.results = append(b.results, result)
		return nil
	}
	return err
}

func (b *ImportBatch) openImport(key routing.Key, segment *cellindexv1.ImportSegment) (err error) {
	view := b.leader.cell.config.Store.NewView()
	defer view.Close()
	b.current, err = index.OpenImport(view, b.leader.newImportScope(key), segment, &b.rows)
	return err
}

func (b *ImportBatch) finishBucket() {
	if b.current != nil {
		b.imports, b.results = append(b.imports, b.current), append(b.results, b.current.Close())
		b.current = nil
	}
}

// Commit returns once the batch is as durable as a write.
func (b *ImportBatch) Commit(ctx context.Context) ([]*cellindexv1.ImportResult, error) {
	b.finishBucket()
	if slices.ContainsFunc(b.imports, (*index.BucketImport).IsIncomplete) {
		// Only an ingestion tells an index.Reader that versions may lack their bucket.
		b.rows.useTablesOnly()
	}
	encodedTables, sets, err := b.rows.finish()
	if err != nil {
		return nil, err
	}
	tables, err := b.leader.stageTables(ctx, encodedTables...)
	if err != nil {
		return nil, ConvertError(err)
	}
	proposal := b.leader.proposeBulk(func(transaction *storage.Transaction, e *entry) error {
		if err := b.checkImports(transaction, e); err != nil {
			return err
		}
		for _, table := range tables {
			transaction.IngestTable(table)
		}
		for _, bucket := range b.imports {
			e.buckets.RecordChange(index.Revision(e.sequence), bucket.RoutingKey())
			e.evaluator.CommitImport(b.leader.newImportScope(bucket.RoutingKey()), bucket)
		}
		return sets.ApplyTo(transaction)
	})
	return b.results, waitForImportStep(ctx, proposal)
}

func (b *ImportBatch) checkImports(transaction kv.Transaction, e *entry) error {
	for _, bucket := range b.imports {
		if err := b.leader.checkImportable(e.state, bucket.RoutingKey()); err != nil {
			return err
		}
		if err := e.evaluator.CheckImport(transaction, bucket); err != nil {
			return err
		}
	}
	return nil
}

// Close releases the batch.
func (b *ImportBatch) Close() { _, _, _ = b.rows.finish() }

func (l *Leader) prepareImport(ctx context.Context, key routing.Key, segment *cellindexv1.ImportSegment) error {
	return waitForImportStep(ctx, l.proposeEntry(func(transaction kv.Transaction, e *entry) error {
		if err := l.checkImportable(e.state, key); err != nil {
			return err
		}
		e.buckets.RecordChange(index.Revision(e.sequence), key)
		return e.evaluator.PrepareImport(transaction, l.newImportScope(key), segment)
	}))
}

// CancelImport deletes the incomplete import at key, and reports whether there was one.
func (l *Leader) CancelImport(
	ctx context.Context,
	key routing.Key,
	request *cellindexv1.CancelImportRequest,
) (bool, error) {
	var isCanceled bool
	err := waitForImportStep(ctx, l.proposeEntry(func(transaction kv.Transaction, e *entry) (err error) {
		if err := l.checkImportable(e.state, key); err != nil {
			return err
		}
		isCanceled, err = e.evaluator.CancelImport(transaction, key, request)
		return err
	}))
	return err == nil && isCanceled, err
}

// checkImportable makes an import wait for a move, whose journal cannot carry tables.
func (l *Leader) checkImportable(state *ownership.State, key routing.Key) error {
	if state.FindOwned(key) == nil {
		return l.cell.newRedirect(state, key).Error
	}
	for _, outgoing := range state.Outgoing {
		if outgoing.Span.Contains(key) {
			return cellindexv1.Errorf(cellindexv1.Error_MOVING, "routing key %v is part of %v", key, outgoing.Move)
		}
	}
	return nil
}

func (l *Leader) newImportScope(key routing.Key) index.Scope {
	wallTime := l.cell.config.WallClock()
	return index.Scope{Key: key, WallTime: wallTime, MinIdentifier: uint64(max(wallTime.UnixMicro(), 0))}
}

// waitForImportStep returns nil or a *cellindexv1.Error.
func waitForImportStep(ctx context.Context, proposal *Proposal) error {
	err := proposal.Wait(ctx)
	if _, isRejection := errors.AsType[*cellindexv1.Error](err); err == nil || isRejection {
		return err
	}
	return ConvertError(err)
}
