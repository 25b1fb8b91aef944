package cell

import (
	"cmp"
	"context"
	"errors"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/storage"
)

// ImportBatch turns segments of the imports of many buckets into a few tables and one
// log entry. It is not safe for concurrent use, and is of no use after an error.
type ImportBatch struct {
	importer *Importer
	rows     importedRows
	imports  []*index.BucketImport
	results  []*cellindexv1.ImportResult
	// currentKey is that of the last segment. current is nil if its bucket was rejected.
	currentKey *routing.Key
	current    *index.BucketImport
}

// AddSegment adds a segment that has passed index.ValidateSegment. key is its routing key.
func (b *ImportBatch) AddSegment(ctx context.Context, key routing.Key, segment *cellindexv1.ImportSegment) error {
	if b.currentKey == nil || key != *b.currentKey {
		if err := b.beginBucket(key, segment); err != nil {
			return err
		}
	}
	if b.current == nil {
		return nil
	}
	view := b.importer.config.Store.NewView()
	defer view.Close()
	return cmp.Or(b.current.AddSegment(ctx, view.NewPacedReader(scheduling.MoveWork), segment), b.rows.err)
}

func (b *ImportBatch) beginBucket(key routing.Key, segment *cellindexv1.ImportSegment) error {
	if b.currentKey != nil && key.Compare(*b.currentKey) < 0 {
		return cellindexv1.Errorf(cellindexv1.Error_INVALID_ARGUMENT,
			"bucket %q has routing key %v, expected one above the preceding %v", segment.Bucket, key, b.currentKey)
	}
	b.finishBucket()
	b.currentKey = &key
	start := routing.Position{Key: key, ObjectKey: segment.GetPartitionKey()}
	scope, err := b.importer.findScope(b.importer.getOwnership(), b.importer.readClock(), start)
	if err != nil {
		return err
	}
	err = b.openImport(scope, segment)
	rejection, isRejected := errors.AsType[*cellindexv1.Error](err)
	if isRejected && rejection.Reason != cellindexv1.Error_UNAVAILABLE {
		result := &cellindexv1.ImportResult{Account: segment.Account, Bucket: segment.Bucket, Error: rejection}
		b.results = append(b.results, result)
		return nil
	}
	return err
}

func (b *ImportBatch) openImport(scope index.Scope, segment *cellindexv1.ImportSegment) error {
	view := b.importer.config.Store.NewView()
	defer view.Close()
	repeated, err := index.FindRepeatedImport(view, scope.Key, segment)
	if err != nil {
		return err
	}
	if repeated != nil {
		b.results = append(b.results, repeated)
		return nil
	}
	b.current, err = index.OpenImport(view, scope, segment, &b.rows)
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
	for _, bucket := range b.imports {
		if bucket.NeedsPreparation() {
			if err := b.importer.prepareImport(ctx, bucket); err != nil {
				return nil, err
			}
		}
	}
	if slices.ContainsFunc(b.imports, (*index.BucketImport).IsIncomplete) {
		// Only an ingestion tells an index.Reader that versions may lack their bucket.
		b.rows.useTablesOnly()
	}
	tables, sets, err := b.rows.finish()
	if err != nil {
		return nil, err
	}
	if err := b.importer.log.replicateTables(ctx, tables); err != nil {
		return nil, ConvertError(err)
	}
	proposal := b.importer.log.proposeBulk(func(transaction *storage.Transaction, e *entry) error {
		scopes, err := b.checkImports(transaction, e)
		if err != nil {
			return err
		}
		for _, table := range tables {
			transaction.IngestTable(table)
		}
		for i, bucket := range b.imports {
			e.buckets.RecordChange(index.Revision(e.sequence), scopes[i].Key)
			if err := e.evaluator.CommitImport(scopes[i], bucket); err != nil {
				return err
			}
		}
		return sets.ApplyTo(transaction)
	})
	return b.results, waitForImportStep(ctx, proposal)
}

// checkImports returns the scope of each import.
func (b *ImportBatch) checkImports(transaction kv.Transaction, e *entry) (scopes []index.Scope, _ error) {
	for _, bucket := range b.imports {
		scope, err := b.importer.findScope(e.state, e.time, bucket.GetPartition().Start())
		if err != nil {
			return nil, err
		}
		if err := e.evaluator.CheckImport(transaction, bucket); err != nil {
			return nil, err
		}
		scopes = append(scopes, scope)
	}
	return scopes, nil
}

// Close releases the batch.
func (b *ImportBatch) Close() { b.rows.releaseTables() }
