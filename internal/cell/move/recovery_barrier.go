package move

import (
	"context"
	"errors"
	"sync"

	"github.com/vokara/cellindex/internal/cell"
)

var errAnswerPredatesRecovery = errors.New("the other cell answered before a recovery began")

// recoveryBarrier orders the end of a move with the recovery of another cell.
//
// A move ends by deleting this cell's copy, after the other cell has answered that it has the
// data. That cell can be lost and recovered before the deletion commits. Its recovery therefore
// passes the barrier before it reads this cell's state: earlier deletions are then in that state,
// and later ones need a new answer, which only the recovered cell can give.
//
// The zero recoveryBarrier is ready for concurrent use.
type recoveryBarrier struct {
	mutex         sync.RWMutex
	recoveryCount int
}

func (b *recoveryBarrier) getRecoveryCount() int {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	return b.recoveryCount
}

// beginRecovery waits for the deletions in progress.
func (b *recoveryBarrier) beginRecovery() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.recoveryCount++
}

// commitDeletion calls propose, unless a recovery has begun since getRecoveryCount returned recoveryCount.
func (b *recoveryBarrier) commitDeletion(ctx context.Context, recoveryCount int, propose func() *cell.Proposal) error {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	if b.recoveryCount != recoveryCount {
		return errAnswerPredatesRecovery
	}
	return propose().Wait(ctx)
}
