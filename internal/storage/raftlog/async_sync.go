package raftlog

import "github.com/vokara/cellindex/internal/storage/directio"

// CanStartSync reports whether queue, which may be nil, can perform the next sync without blocking
// the caller. It cannot if the sync is part of a rotation, or if the file lacks direct I/O.
func (l *Log) CanStartSync(queue *directio.Queue) bool {
	isRotating := l.rotation != nil || !l.markerSync.hasSucceeded() || l.isLastRecord(l.active)
	return len(l.getUnsyncedOperations()) == 0 || !isRotating && queue.CanWrite(l.active.direct.Load())
}

// StartSync is Sync with its result passed to complete, which can run before StartSync returns.
// CanStartSync must be true. Until complete runs, the caller counts as being inside Sync.
func (l *Log) StartSync(queue *directio.Queue, complete func(error)) {
	if len(l.getUnsyncedOperations()) == 0 {
		complete(nil)
		return
	}
	l.appendLink()
	active := l.active
	l.prepareSpareIfNeeded(active)
	write := l.prepareWrite(active)
	finish := func(err error) {
		if err == nil {
			err = l.publishRecord(active, write.tail)
		}
		complete(l.finishSync(active, err))
	}
	queue.StartWrite(active.direct.Load(), finish, write.offset, write.parts[:]...)
}
