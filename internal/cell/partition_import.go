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
)

var errImportInterrupted = cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE,
	"the bucket has changed while its import began")

// BeginImport lets the partitions of the bucket at key accept the batches of an import, unless they do already.
// Its error, and that of FinishImport, is a *cellindexv1.Error.
func (p *Partitions) BeginImport(
	ctx context.Context, key routing.Key, request *cellindexv1.BeginImportRequest,
) (*cellindexv1.BeginImportResponse, error) {
	partitions, isFinished, err := p.describeImport(ctx, key, request.ImportId, request.RequestId)
	if err != nil || len(partitions) == 1 {
		return &cellindexv1.BeginImportResponse{}, err
	}
	state := partitions[0].State
	hasData := slices.ContainsFunc(partitions, func(partition *peerpb.BucketStateResult) bool {
		return partition.DeletionRefusal != "" || partition.HasUploads
	})
	isLastImport := state.LastImport.GetId() == request.ImportId && state.LastImport.Versioning == request.Versioning
	switch {
	case isFinished || (isLastImport && hasData):
		return &cellindexv1.BeginImportResponse{IsComplete: true}, nil
	case hasData:
		return nil, cellindexv1.Errorf(cellindexv1.Error_BUCKET_NOT_EMPTY,
			"bucket %q has versions or open uploads, expected none", request.Bucket)
	case !isLastImport || !index.IsImporting(state):
		if partitions, err = p.hideBucket(ctx, key, request); err != nil {
			return nil, err
		}
	}
	response := &cellindexv1.BeginImportResponse{}
	for _, partition := range partitions[:len(partitions)-1] {
		response.Boundaries = append(response.Boundaries, partition.EndKey)
	}
	return response, nil
}

// hideBucket begins the import, and returns the result of each partition.
func (p *Partitions) hideBucket(
	ctx context.Context, key routing.Key, request *cellindexv1.BeginImportRequest,
) ([]*peerpb.BucketStateResult, error) {
	defer p.requestMaintenance(key.Start())
	if _, err := p.closings.waitForRound(ctx, key); err != nil {
		return nil, convertImportError(err)
	}
	err := p.execute(ctx, key.Start(), func(transaction kv.Transaction, e *entry, scope index.Scope) error {
		e.buckets.RecordChange(scope.Revision, key)
		if err := e.evaluator.BeginImport(transaction, scope, request); !errors.Is(err, index.ErrNeedsClosing) {
			return err
		}
		return errImportInterrupted
	})
	if err != nil {
		return nil, convertImportError(err)
	}
	partitions, err := p.publishImport(ctx, key)
	if err == nil && !index.IsImporting(partitions[0].State) {
		err = errImportInterrupted
	}
	return partitions, err
}

// FinishImport makes the bucket at key exist in all its partitions, once each has had its last batch.
func (p *Partitions) FinishImport(
	ctx context.Context, key routing.Key, request *cellindexv1.FinishImportRequest,
) error {
	partitions, isFinished, err := p.describeImport(ctx, key, request.ImportId, request.RequestId)
	if err != nil || isFinished {
		return err
	}
	err = p.execute(ctx, key.Start(), func(transaction kv.Transaction, e *entry, scope index.Scope) error {
		e.buckets.RecordChange(scope.Revision, key)
		return e.evaluator.FinishImport(transaction, scope, request, partitions)
	})
	if err != nil {
		return convertImportError(err)
	}
	_, err = p.publishImport(ctx, key)
	return err
}

// describeImport is publishImport, and also reports whether a request had finished the import before.
func (p *Partitions) describeImport(
	ctx context.Context, key routing.Key, importID, requestID string,
) (_ []*peerpb.BucketStateResult, isFinished bool, _ error) {
	var hasReceipt bool
	err := p.execute(ctx, key.Start(), func(transaction kv.Transaction, _ *entry, _ index.Scope) (err error) {
		hasReceipt, err = index.HasFinishedImport(transaction, key, importID, requestID)
		return err
	})
	if err != nil {
		return nil, false, convertImportError(err)
	}
	partitions, err := p.publishImport(ctx, key)
	return partitions, hasReceipt, err
}

// publishImport publishes the state of the bucket at key, and then returns the result of each partition.
func (p *Partitions) publishImport(ctx context.Context, key routing.Key) ([]*peerpb.BucketStateResult, error) {
	defer p.requestMaintenance(key.Start())
	if _, err := p.publications.waitForRound(ctx, key); err != nil {
		return nil, convertImportError(err)
	}
	partitions, err := p.descriptions.waitForRound(ctx, key)
	return partitions, convertImportError(err)
}
