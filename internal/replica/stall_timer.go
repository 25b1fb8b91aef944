package replica

import "github.com/vokara/cellindex/internal/base/kv"

const (
	// machineStallTicks is how long a task may make no progress before the disk counts as stalled. It
	// exceeds logStallTicks because a write burst can stall the stores of all replicas alike.
	machineStallTicks = 20
	// maxExtraStallTicks bounds the extraTicks of a stallTimer.
	maxExtraStallTicks = 600
	// progressSize is the number of scanned bytes that count as progress.
	progressSize = 8 << 20
)

// stallTimer decides when the running task of the machineWorker counts as a stalled disk.
type stallTimer struct {
	local                 *localState
	startTick, extraTicks uint64
}

// restartLocked makes the timer expire after machineStallTicks plus extraTicks.
func (t *stallTimer) restartLocked(extraTicks uint64) {
	t.startTick, t.extraTicks = t.local.tickCount, min(extraTicks, maxExtraStallTicks)
}

func (t *stallTimer) isExpiredLocked() bool {
	return t.local.ticksSince(t.startTick) >= machineStallTicks+t.extraTicks
}

// progressReader calls reportProgress each time its iterators have passed progressSize bytes of values.
type progressReader struct {
	kv.Reader
	reportProgress func()
	unreportedSize int
}

func (r *progressReader) NewIterator(bounds kv.Range) (kv.Iterator, error) {
	iterator, err := r.Reader.NewIterator(bounds)
	if err != nil {
		return nil, err
	}
	return progressIterator{iterator, r}, nil
}

type progressIterator struct {
	kv.Iterator
	reader *progressReader
}

func (i progressIterator) Next() bool {
	i.reader.unreportedSize += len(i.Value())
	if i.reader.unreportedSize >= progressSize {
		i.reader.unreportedSize = 0
		i.reader.reportProgress()
	}
	return i.Iterator.Next()
}
