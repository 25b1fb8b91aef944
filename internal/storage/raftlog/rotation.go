package raftlog

import (
	"cmp"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/storage/directio"
)

// maxOverflowSize is how far records extend a segment's file while no spare is ready. Then they wait for one.
const maxOverflowSize = 4 * maxSegmentCapacity

// rotation turns a spare into the next segment. That takes two consecutive rounds of syncs, and all replicas of
// a cell need it at about the same time. Each round therefore overlaps the write of one record:
//
//	record                    concurrent steps                  the record waits for them
//	last of the full segment  header and name of the spare      no
//	first of the new segment  name of the segment, and marker   yes
//
// Invariant: the spare gets its new name, and the marker names it, only once its header, its own name and the last
// record of the full segment are durable. Open therefore finds the marker's segment under one of its two names.
//
// The release before parityVersion does not look among the spares. For its segments, the marker follows the
// name, and the second record waits for it.
type rotation struct {
	sparePath string
	// next is set by the header step, unless that fails to open the file.
	next                 *segment
	header, name, marker *backgroundStep
}

// isLastRecord reports whether target has no room for l.record and another record of its size,
// or if a spare can replace it by a segment of a later format.
func (l *Log) isLastRecord(target *segment) bool {
	if l.isOutdated(target) && l.spares.preparation.hasSucceeded() {
		if count, _ := l.spares.countPaths(); count > 0 {
			return true
		}
	}
	return target.size+2*int64(len(l.record)+2*blockSize) > target.capacity
}

func (l *Log) isOutdated(target *segment) bool { return target.header.Version < l.getNextVersion() }

// startRotation begins to write the header of the segment that follows l.record in full, if a spare is ready.
func (l *Log) startRotation(queue *directio.Queue, full *segment) error {
	size := full.size + int64(len(l.record))
	if preparation := l.spares.preparation; preparation.isDone() || size > full.capacity+maxOverflowSize {
		if err := preparation.wait(); err != nil {
			return err
		}
	}
	l.mu.RLock()
	lastIndex := l.index.lastIndex()
	result := logIndex{hardState: l.index.hardState, baseIndex: lastIndex, baseTerm: l.index.getTerm(lastIndex)}
	l.mu.RUnlock()
	started := &rotation{sparePath: l.spares.takePath()}
	if started.sparePath == "" {
		return nil
	}
	if err := result.applyRecord(l.getUnsyncedOperations(), full.sequence, size); err != nil {
		return err
	}
	version := l.getNextVersion()
	l.rotation, started.header = started, startBackgroundStep(func() (err error) {
		if started.next, err = l.openSegment(started.sparePath, full.sequence+1); err != nil {
			return err
		}
		started.next.setNewHeader(version, &result, size)
		l.enableDirectIO(started.next, started.sparePath)
		spareName := startBackgroundStep(func() error { return atomicfile.SyncDirectory(l.fs, l.directory) })
		return cmp.Or(started.next.writeDurably(queue, 0, started.next.header.encodePrefix()), spareName.wait())
	})
	return nil
}

// startNaming follows the sync of the last record of full.
func (l *Log) startNaming(started *rotation, full *segment) {
	started.name = startBackgroundStep(func() error {
		if err := started.header.wait(); err != nil {
			return err
		}
		if err := l.disableDirectIO(full); err != nil {
			return err
		}
		if err := l.nameSegment(started.next, started.sparePath); err != nil || started.next.header.hasParity() {
			return err
		}
		return l.marker.recordSize(started.next)
	})
	started.marker = startBackgroundStep(func() error {
		if started.header.wait() == nil && started.next.header.hasParity() {
			return l.marker.syncSize(started.next)
		}
		if err := started.name.wait(); err != nil {
			return err
		}
		return l.marker.file.SyncData()
	})
}

// finishRotation follows the write of the new segment's first record, whose result was writeErr. Only a named
// segment with a record may be listed, because Truncate deletes its predecessor, and with it the last journalLink.
func (l *Log) finishRotation(started *rotation, writeErr error) error {
	l.markerSync = started.marker
	if started.next.header.hasParity() {
		writeErr = cmp.Or(writeErr, started.marker.wait())
	}
	if err := cmp.Or(writeErr, started.name.wait()); err != nil {
		_ = started.next.close() // It has no synced record.
		return err
	}
	l.activateSegment(started.next)
	return nil
}

// awaitBackgroundSteps ignores their errors, which concern no synced record.
func (l *Log) awaitBackgroundSteps() {
	_, _ = l.spares.preparation.wait(), l.markerSync.wait()
	if l.rotation != nil {
		_, _, _ = l.rotation.header.wait(), l.rotation.name.wait(), l.rotation.marker.wait()
	}
}

// backgroundStep is I/O that runs on its own goroutine. A nil step has succeeded.
type backgroundStep struct {
	done chan struct{}
	err  error
}

func startBackgroundStep(run func() error) *backgroundStep {
	step := &backgroundStep{done: make(chan struct{})}
	go func() {
		defer close(step.done)
		step.err = run()
	}()
	return step
}

func (s *backgroundStep) wait() error {
	if s == nil {
		return nil
	}
	<-s.done
	return s.err
}

func (s *backgroundStep) isDone() bool {
	if s == nil {
		return true
	}
	select {
	case <-s.done:
		return true
	default:
		return false
	}
}

func (s *backgroundStep) hasSucceeded() bool { return s.isDone() && s.wait() == nil }
