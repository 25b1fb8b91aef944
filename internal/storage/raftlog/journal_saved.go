package raftlog

import (
	"cmp"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/atomicfile"
)

// savedJournalName is the subdirectory of a log that SaveTo creates. It exists only until the next successful Open.
const savedJournalName = "journal"

// SaveTo makes the closed log in directory independent of j, without reading the files of either. It stores
// the content of j in directory, where the next Open uses it instead of any other journal.
func (j *Journal) SaveTo(directory string) error {
	fs := j.config.FS
	path, temporaryPath := fs.PathJoin(directory, savedJournalName), fs.PathJoin(directory, incompleteName)
	// An earlier result has the log's stream, which j may have dropped since.
	_, err := fs.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		if err := fs.RemoveAll(temporaryPath); err != nil {
			return err
		}
		if err := j.copyStreamsTo(temporaryPath); err != nil {
			return err
		}
		err = fs.Rename(temporaryPath, path)
	}
	return cmp.Or(err, atomicfile.SyncDirectory(fs, directory))
}

// PinStream keeps what j holds for the closed log in directory until j is closed, so that the log can move although
// SaveTo has failed. It performs no I/O. The next process must complete that log before it changes the journal.
func (j *Journal) PinStream(directory string) {
	name := j.getStreamName(directory)
	j.mu.Lock()
	defer j.mu.Unlock()
	pinStreams(j.streams, name)
	if !j.isLoaded {
		j.pinnedNames = append(j.pinnedNames, name)
	}
}

// pinStreams renames the streams of a log, because a later log can get its name.
func pinStreams(streams map[uint64]*stream, name string) {
	for _, listed := range streams {
		if listed.name == name {
			listed.name, listed.isPinned = name+".pinned", true
		}
	}
}

// copyStreamsTo creates a log at path that has all streams.
func (j *Journal) copyStreamsTo(path string) error {
	j.loadSlot <- struct{}{} // A rebuild, which deletes the latest version, must load it first.
	defer func() { <-j.loadSlot }()
	j.mu.Lock()
	isLoaded := j.isLoaded
	j.mu.Unlock()
	if !isLoaded {
		return j.linkLatestVersion(path)
	}
	log, err := CreateWithOptions(j.config.FS, path, OpenOptions{Journal: j})
	if err != nil {
		return err
	}
	j.mu.Lock()
	var index uint64
	for _, listed := range j.streams {
		index++
		data := journalEntry{listed.journalLink, listed.name, listed.operations}.appendTo(nil)
		log.record = operation{operationEntry, [3]uint64{index}, data}.appendTo(log.record)
	}
	j.mu.Unlock()
	return errors.Join(log.Sync(), log.Close())
}

// linkLatestVersion requires a version of an earlier process, whose files are never overwritten.
func (j *Journal) linkLatestVersion(path string) error {
	fs := j.config.FS
	latest, err := j.findLatestVersion()
	if err != nil {
		return err
	}
	source := j.getVersionPath(latest)
	names, err := fs.List(source)
	err = cmp.Or(err, fs.MkdirAll(path, 0o750))
	for _, name := range names {
		err = cmp.Or(err, vfs.LinkOrCopy(fs, fs.PathJoin(source, name), fs.PathJoin(path, name)))
	}
	return cmp.Or(err, atomicfile.SyncDirectory(fs, path))
}

// readSavedJournal returns a journal that lets no log continue a stream.
func (l *Log) readSavedJournal() (*Journal, error) {
	path := l.fs.PathJoin(l.directory, savedJournalName)
	config := JournalConfig{Directory: path, IsEnabled: func() bool { return false }}
	saved := &Journal{config: config, loadSlot: make(chan struct{}, 1), isLoaded: true, streams: map[uint64]*stream{}}
	return saved, readStreams(l.fs, path, saved.streams)
}

// removeSavedJournal requires that the last durable record names no stream, and must precede one that does.
func (l *Log) removeSavedJournal() error {
	if !l.hasSavedJournal {
		return nil
	}
	err := l.fs.RemoveAll(l.fs.PathJoin(l.directory, savedJournalName))
	return cmp.Or(err, atomicfile.SyncDirectory(l.fs, l.directory))
}
