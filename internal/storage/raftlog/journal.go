package raftlog

import (
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/storage/directio"
)

// JournalConfig holds the dependencies of a Journal.
type JournalConfig struct {
	FS vfs.FS
	// Directory is the journal's own. Its parent must exist, and contain the directories of all its logs.
	Directory string
	Loop      *scheduling.Loop
	// Queue may be nil.
	Queue *directio.Queue
	// IsEnabled reports whether logs may depend on the journal. It must not block.
	IsEnabled func() bool
	// NeedsPreviousFormat reports whether the release before parityVersion must be able to open the journal
	// and the logs. It must not block. If it is nil, the result is false.
	NeedsPreviousFormat func() bool
	// ListLogs returns the directories of all logs that can depend on the journal. Only an enabled journal calls it.
	ListLogs func() ([]string, error)
	Logger   *slog.Logger
}

// Journal makes the small writes of all logs of a node durable with one sync. It is safe for concurrent use.
//
// A log keeps those writes in memory, and adds them to its next record. Until then the journal holds them
// in the log's stream. Each record of the log ends with a journalLink, which names that stream.
//
// Invariant: the durable state of a log is its records, followed by the operations that its stream has
// for the last of them. The journal durably has a stream before a record names it, and for as long as the
// last one does. A log whose stream is missing is therefore corrupt, and never just shorter.
//
// The streams are also in memory, so the journal's files are read only at startup. They form a Log, whose
// entries are those of journal_format.go. The journal frees them by repeating each stream in a snapshot entry.
// It waits for no log to do so, and none can hold more than maxJournaledSize in it.
type Journal struct {
	config JournalConfig
	// workers counts the running commit, rebuild and truncation.
	workers sync.WaitGroup
	// timer ends a deferral.
	timer *scheduling.Timer
	// loadSlot is held during loadIfNeeded.
	loadSlot    chan struct{}
	isVerifying atomic.Bool
	// minSnapshotInterval is the constant of that name, except in tests.
	minSnapshotInterval int

	// mu guards the following fields and the streams. It is never held during I/O.
	mu       sync.Mutex
	isLoaded bool
	streams  map[uint64]*stream
	// pinnedNames lists the logs that PinStream has received while the journal was not loaded.
	pinnedNames []string
	// snapshotQueue lists the streams whose snapshot entry is due.
	snapshotQueue []*stream
	writers       []JournalWriter
	deferral      deferralState
	// isBusy is true while a commit or a rebuild is scheduled or running. That one alone uses commit, and changes log.
	isBusy, isClosed bool
	log              *Log
	// isAvailable is true while log takes commits.
	isAvailable bool
	// rebuildTime is the earliest time of the next rebuild.
	rebuildTime time.Time
	// hasFailedRebuild keeps the repeated attempts out of the node's log.
	hasFailedRebuild bool

	commit commitState
}

// stream holds the operations that follow one record of a log.
type stream struct {
	journalLink
	// name is the log's directory, relative to the parent of the journal's.
	name string
	// operations is a part of the record buffer of an open log, which only appends to it.
	operations []byte
	// isOpen is true while a Log uses the stream.
	isOpen bool
	// isPinned is true if the stream stays, although no log has its name.
	isPinned bool
	// isDurable is true once the journal's files are known to have the stream.
	isDurable bool
	// canReopen is true until a Log of this process has used the stream. After that, the journal's files can
	// have operations of a failed commit, which only a further record of the log makes obsolete.
	canReopen bool
}

// OpenJournal reads the journal. If that fails, it opens only logs that do not depend on it, and
// tries again for each that does.
func OpenJournal(config JournalConfig) *Journal {
	j := &Journal{config: config, loadSlot: make(chan struct{}, 1), streams: map[uint64]*stream{}}
	j.minSnapshotInterval = minSnapshotInterval
	j.timer = config.Loop.NewTimer(j.endDeferral)
	j.commit.start, j.commit.finish = j.startCommit, j.finishCommit
	if err := j.loadIfNeeded(); err != nil {
		config.Logger.Error("failed to read the journal", "error", err)
	}
	return j
}

// needsPreviousFormat is true for a nil j, because only a node's journal knows the format of its data directory.
func (j *Journal) needsPreviousFormat() bool {
	return j == nil || j.config.NeedsPreviousFormat != nil && j.config.NeedsPreviousFormat()
}

// Close must follow that of all its logs.
func (j *Journal) Close() error {
	j.mu.Lock()
	j.isClosed = true
	j.mu.Unlock()
	j.workers.Wait()
	if j.log == nil {
		return nil
	}
	return j.log.Close()
}

// HasStream reports whether the log in directory may depend on the journal. Opening and closing it ends that.
func (j *Journal) HasStream(directory string) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return !j.isLoaded || j.hasStreamLocked(directory)
}

func (j *Journal) hasStreamLocked(directory string) bool {
	name := j.getStreamName(directory)
	for _, listed := range j.streams {
		if listed.name == name {
			return true
		}
	}
	return false
}

// addStream returns a new stream for the log in directory, or nil if the journal may not be used.
func (j *Journal) addStream(directory string) *stream {
	if j == nil || !j.config.IsEnabled() {
		return nil
	}
	link := journalLink{streamID: max(1, rand.Uint64())}
	added := &stream{journalLink: link, name: j.getStreamName(directory), isOpen: true}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.streams[added.streamID] = added
	j.snapshotQueue = append(j.snapshotQueue, added)
	j.scheduleLocked()
	return added
}

// reopenStream returns the stream that link names, or nil if its log may not continue it. j may be nil.
func (j *Journal) reopenStream(link journalLink) *stream {
	if j == nil || !j.config.IsEnabled() {
		return nil
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	found := j.streams[link.streamID]
	if found == nil || !found.isDurable || !found.canReopen {
		return nil
	}
	if found.journalLink != link {
		found.journalLink, found.operations = link, nil
	}
	found.isOpen, found.canReopen = true, false
	j.scheduleLocked()
	return found
}

// getNextLink returns the link for the next record of the log of source, which is zero if that may not name it yet.
func (j *Journal) getNextLink(source *stream) journalLink {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.scheduleLocked() // A failed rebuild is repeated on demand.
	if !source.isDurable {
		return journalLink{}
	}
	return journalLink{source.streamID, source.recordNumber + 1}
}

// advanceStream follows the sync of the record that ends with link, and includes the operations of target.
func (j *Journal) advanceStream(target *stream, link journalLink) {
	j.mu.Lock()
	defer j.mu.Unlock()
	target.journalLink, target.operations = link, nil
}

// closeStream keeps closed for the next Open of its log.
func (j *Journal) closeStream(closed *stream) {
	j.mu.Lock()
	defer j.mu.Unlock()
	closed.isOpen = false
}

// removeStreams requires that the last durable record in directory names no stream.
func (j *Journal) removeStreams(directory string) {
	if j == nil {
		return
	}
	name := j.getStreamName(directory)
	j.mu.Lock()
	defer j.mu.Unlock()
	for id, listed := range j.streams {
		if listed.name == name {
			delete(j.streams, id)
		}
	}
}
