package cell

import (
	"context"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// maxPendingHoldCount bounds the unfinished restores that began while the backup store refused writes.
const maxPendingHoldCount = 256

// ReadPendingHolds returns, by name, the holds of bucket restores that the backup store lacks.
func (r *Retention) ReadPendingHolds() (map[string]*cellindexv1.RestoreBucketRequest, error) {
	view := r.store.NewView()
	defer view.Close()
	var holds peerpb.PendingRestoreHolds
	err := readMessage(view, pendingHoldsKey, &holds)
	return holds.RequestByName, err
}

// SetPendingHold commits the hold with name, or removes it if request is nil.
func (r *Retention) SetPendingHold(ctx context.Context, name string, request *cellindexv1.RestoreBucketRequest) error {
	return r.proposeEntry(func(transaction kv.Transaction, _ *entry) error {
		var holds peerpb.PendingRestoreHolds
		if err := readMessage(transaction, pendingHoldsKey, &holds); err != nil {
			return err
		}
		if holds.RequestByName == nil {
			holds.RequestByName = map[string]*cellindexv1.RestoreBucketRequest{}
		}
		if holds.RequestByName[name] = request; request == nil {
			delete(holds.RequestByName, name)
		}
		if len(holds.RequestByName) > maxPendingHoldCount {
			return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
				"%v has %d unfinished restores that the backup store has not recorded; make it writable",
				r.cell, maxPendingHoldCount)
		}
		return writeMessage(transaction, pendingHoldsKey, &holds)
	}).Wait(ctx)
}
