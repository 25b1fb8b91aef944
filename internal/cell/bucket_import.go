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
	proposeIncoming(evaluate func(*storage.Transaction, *entry) error) *Proposal
	stageTables(ctx context.Context, encodedTables ...[]byte) ([]kv.Table, error)
	replicateTables(ctx context.Context, tables []kv.Table) error
}

// Importer imports buckets during one term. It is safe for concurrent use.
type Importer struct {
	config           *Config
	log              tableLog
	partitions       *Partitions
	getOwnership     func() *ownership.State
	readClock        func() time.Duration
	setWriteFields   func(*index.Scope, time.Time)
	newRedirect      func(*ownership.State, routing.Position) Result
	newDiskFullError func() *cellindexv1.Error
}

// NewImporter returns the Importer of the term of leader.
func NewImporter(leader *Leader) *Importer {
	return &Importer{
		config:           &leader.cell.config,
		log:              leader,
		partitions:       leader.Partitions,
		getOwnership:     leader.applied.Load,
		readClock:        leader.readClock,
		setWriteFields:   leader.setWriteFields,
		newRedirect:      leader.cell.newRedirect,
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
	start := bucket.GetPartition().Start()
	return waitForImportStep(ctx, i.log.proposeEntry(func(transaction kv.Transaction, e *entry) error {
		scope, err := i.findScope(e.state, e.time, start)
		if err != nil {
			return err
		}
		scope.Offers, scope.Revision = &e.offers, index.Revision(e.sequence)
		e.buckets.RecordChange(scope.Revision, start.Key)
		return e.evaluator.PrepareImport(transaction, scope, bucket)
	}))
}

// CancelImport deletes the incomplete import at key, and reports whether there was one.
func (i *Importer) CancelImport(
	ctx context.Context,
	key routing.Key,
	request *cellindexv1.CancelImportRequest,
) (bool, error) {
	var isCanceled, isSplit bool
	err := waitForImportStep(ctx, i.log.proposeEntry(func(transaction kv.Transaction, e *entry) (err error) {
		scope, err := i.findScope(e.state, e.time, key.Start())
		if err != nil {
			return err
		}
		e.buckets.RecordChange(index.Revision(e.sequence), key)
		isSplit = scope.Span.IsPartial()
		isCanceled, err = e.evaluator.CancelImport(transaction, scope, request)
		return err
	}))
	if err == nil && isSplit {
		_, err = i.partitions.publishImport(ctx, key)
	}
	return err == nil && isCanceled, err
}

// findScope returns that of the partition with position. It makes an import wait for a move, whose journal
// cannot carry tables. In a log entry, cellTime must be the entry's: readers of the change feed would miss a later one.
func (i *Importer) findScope(
	state *ownership.State, cellTime time.Duration, position routing.Position,
) (index.Scope, error) {
	partition, isOwned := state.FindPartition(position)
	if !isOwned {
		return index.Scope{}, i.newRedirect(state, position).Error
	}
	for _, outgoing := range state.Outgoing {
		if outgoing.Span.Contains(position) {
			return index.Scope{}, cellindexv1.Errorf(cellindexv1.Error_MOVING,
				"routing key %v is part of %v", position, outgoing.Move)
		}
	}
	scope := index.Scope{
		Key: position.Key, Span: partition.Span, HistoryID: uint64(partition.HistoryID),
		Time: cellTime + partition.TimeOffset, SkippedTime: partition.SkippedTime,
	}
	i.setWriteFields(&scope, i.config.WallClock())
	return scope, nil
}

func waitForImportStep(ctx context.Context, proposal *Proposal) error {
	return convertImportError(proposal.Wait(ctx))
}

// convertImportError returns nil or a *cellindexv1.Error.
func convertImportError(err error) error {
	if _, isRejection := errors.AsType[*cellindexv1.Error](err); err == nil || isRejection {
		return err
	}
	return ConvertError(err)
}
