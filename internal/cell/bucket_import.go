package cell

import (
	"context"
	"errors"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/storage"
)

// tableLog is the log of one term, as the parts that ingest tables use it.
type tableLog interface {
	proposeEntry(evaluate func(kv.Transaction, *entry) error) *Proposal
	proposeBulk(evaluate func(*storage.Transaction, *entry) error) *Proposal
	stageTables(ctx context.Context, encodedTables ...[]byte) ([]kv.Table, error)
	replicateTables(ctx context.Context, tables []kv.Table) error
}

// Importer imports buckets during one term. It is safe for concurrent use.
type Importer struct {
	config           *Config
	log              tableLog
	getOwnership     func() *ownership.State
	readClock        func() time.Duration
	setWriteFields   func(*index.Scope, time.Time)
	checkOwnsBucket  func(*ownership.State, routing.Key) error
	newDiskFullError func() *cellindexv1.Error
}

// NewImporter returns the Importer of the term of leader.
func NewImporter(leader *Leader) *Importer {
	return &Importer{
		config:           &leader.cell.config,
		log:              leader,
		getOwnership:     leader.applied.Load,
		readClock:        leader.readClock,
		setWriteFields:   leader.setWriteFields,
		checkOwnsBucket:  leader.cell.checkOwnsWholeBucket,
		newDiskFullError: leader.cell.newDiskFullError,
	}
}

// NewBatch returns an empty batch that the caller must close. ctx bounds the writes of its tables.
func (i *Importer) NewBatch(ctx context.Context) (*ImportBatch, error) {
	if i.config.IsAnyDiskFull() {
		return nil, i.newDiskFullError()
	}
	return &ImportBatch{importer: i, rows: importedRows{ctx: ctx, store: i.config.Store}}, nil
}

func (i *Importer) prepareImport(ctx context.Context, bucket *index.BucketImport) error {
	key := bucket.RoutingKey()
	return waitForImportStep(ctx, i.log.proposeEntry(func(transaction kv.Transaction, e *entry) error {
		if err := i.checkImportable(e.state, key); err != nil {
			return err
		}
		scope := i.newScope(key)
		scope.Offers, scope.Revision = &e.offers, index.Revision(e.sequence)
		e.buckets.RecordChange(scope.Revision, key)
		return e.evaluator.PrepareImport(transaction, scope, bucket)
	}))
}

// CancelImport deletes the incomplete import at key, and reports whether there was one.
func (i *Importer) CancelImport(
	ctx context.Context,
	key routing.Key,
	request *cellindexv1.CancelImportRequest,
) (bool, error) {
	var isCanceled bool
	err := waitForImportStep(ctx, i.log.proposeEntry(func(transaction kv.Transaction, e *entry) (err error) {
		if err := i.checkImportable(e.state, key); err != nil {
			return err
		}
		e.buckets.RecordChange(index.Revision(e.sequence), key)
		isCanceled, err = e.evaluator.CancelImport(transaction, key, request)
		return err
	}))
	return err == nil && isCanceled, err
}

// checkImportable makes an import wait for a move, whose journal cannot carry tables.
func (i *Importer) checkImportable(state *ownership.State, key routing.Key) error {
	if err := i.checkOwnsBucket(state, key); err != nil {
		return err
	}
	for _, outgoing := range state.Outgoing {
		if outgoing.Span.Contains(key.Start()) {
			return cellindexv1.Errorf(cellindexv1.Error_MOVING, "routing key %v is part of %v", key, outgoing.Move)
		}
	}
	return nil
}

func (i *Importer) newScope(key routing.Key) index.Scope {
	scope := index.Scope{Key: key}
	if record := i.getOwnership().FindOwned(key.Start()); record != nil {
		scope.Time, scope.SkippedTime = i.readClock()+record.TimeOffset, record.SkippedTime
	}
	i.setWriteFields(&scope, i.config.WallClock())
	return scope
}

// waitForImportStep returns nil or a *cellindexv1.Error.
func waitForImportStep(ctx context.Context, proposal *Proposal) error {
	err := proposal.Wait(ctx)
	if _, isRejection := errors.AsType[*cellindexv1.Error](err); err == nil || isRejection {
		return err
	}
	return ConvertError(err)
}
