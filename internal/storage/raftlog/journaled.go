package raftlog

import "github.com/cockroachdb/pebble/v2/vfs"

const (
	// maxJournaledSize bounds the operations that only the journal and the memory hold for one log.
	maxJournaledSize = 64 << 10
	// maxJournalWriteSize is the size from which writing operations twice costs more than a sync of their own.
	maxJournalWriteSize = 16 << 10
	// minLinkedRecordCount is the number of records that name a stream before it takes operations. A damaged
	// last record can pass for a torn one, and the loss of the only link would hide the whole stream.
	minLinkedRecordCount = 2
	// journaledSequence is the segment of the entries in Log.journaled.
	journaledSequence = 0
)

// RequestCommit makes the journal call writer once, for its next commit. It returns false, and does nothing,
// if the log must sync its own files to add about size bytes. It does not block.
func (l *Log) RequestCommit(writer JournalWriter, size int, urgency Urgency) bool {
	return l.FitsJournal(size) && l.journal.requestCommit(writer, urgency)
}

// FitsJournal reports whether the log may pass about size bytes to a commit of the journal.
func (l *Log) FitsJournal(size int) bool {
	return l.link.recordNumber >= minLinkedRecordCount &&
		size <= maxJournalWriteSize && len(l.journaled)+size <= maxJournaledSize
}

func (l *Log) getUnsyncedOperations() []byte { return l.record[recordHeaderSize+len(l.journaled):] }

// publishJournaled makes the unsynced operations visible, once the journal has them.
func (l *Log) publishJournaled() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	endOffset := int64(len(l.record) - recordHeaderSize)
	if err := l.index.applyRecord(l.getUnsyncedOperations(), journaledSequence, endOffset); err != nil {
		return err
	}
	l.journaled = l.record[recordHeaderSize:]
	return nil
}

// appendLink completes a record that is about to be written.
func (l *Log) appendLink() {
	l.isWriting = true
	if l.stream == nil && l.isOpen {
		l.stream = l.journal.addStream(l.directory)
	}
	if l.stream == nil || !l.isOpen {
		return
	}
	if l.link = l.journal.getNextLink(l.stream); l.link.streamID != 0 {
		l.record = l.link.appendTo(l.record)
	}
}

// releaseJournaled follows the sync of a record, and precedes the reuse of its buffer.
func (l *Log) releaseJournaled() {
	if l.link.streamID != 0 {
		l.journal.advanceStream(l.stream, l.link)
	}
}

// findLastLink returns the last link of a loaded log, and the size of its last record, l.record, without padding.
func (l *Log) findLastLink() (link journalLink, recordSize int, _ error) {
	link, payload := l.index.link, l.record[recordHeaderSize:]
	for len(payload) > 0 && operationKind(payload[0]) != operationPadding {
		next, rest, err := decodeOperation(payload)
		if err != nil {
			return link, 0, err
		}
		if payload = rest; next.kind == operationJournalLink {
			link = journalLink{next.numbers[0], next.numbers[1]}
		}
	}
	return link, len(l.record) - len(payload), nil
}

// NeedsJournal reports whether the closed log in directory continues in a journal. It writes nothing.
func NeedsJournal(fs vfs.FS, directory string) (bool, error) {
	// The last segment can be empty. Open puts a record without a stream before any further one.
	const segmentCount = 2
	var link journalLink
	log, err := newLog(fs, directory, "read", func(l *Log) error {
		names, err := listSegmentNames(fs, directory)
		if err != nil {
			return err
		}
		if err := l.loadFiles(names[max(len(names)-segmentCount, 0):]); err != nil {
			return err
		}
		link, _, err = l.findLastLink()
		return err
	})
	if err != nil {
		return false, err
	}
	return link.streamID != 0, log.Close()
}

// appendStream adds the operations of the stream that link names to l.record, which then names none.
func (l *Log) appendStream(link journalLink, operations []byte) {
	if link.streamID != 0 {
		l.record = journalLink{}.appendTo(append(l.record, operations...))
	}
}

// resumeStream follows the last record, which is durable and ends with link. It continues the stream if journal
// allows that, which saves a restart one write per log. Otherwise it writes operations to the log's files.
func (l *Log) resumeStream(journal *Journal, link journalLink, operations []byte) error {
	if l.stream = journal.reopenStream(link); l.stream == nil {
		l.appendStream(link, operations)
		return l.Sync()
	}
	l.link, l.record = link, append(l.record, operations...)
	return l.publishJournaled()
}

// leaveJournal makes the files of a log that is being closed complete, unless a write has failed.
func (l *Log) leaveJournal() error {
	if l.stream == nil || !l.isOpen {
		return nil
	}
	l.isOpen = false
	l.journal.closeStream(l.stream)
	if l.isWriting {
		return nil
	}
	if l.link.streamID != 0 {
		l.record = journalLink{}.appendTo(l.record[:recordHeaderSize+len(l.journaled)])
		l.link.recordNumber++
		if err := l.Sync(); err != nil {
			return err
		}
	}
	l.journal.removeStreams(l.directory)
	return nil
}
