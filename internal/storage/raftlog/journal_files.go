package raftlog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/fileid"
)

// The journal's directory holds one log, in a subdirectory that is named by a journalVersion. No log is
// continued after a restart or a fault. The journal is rebuilt from memory instead, as the next version.
const (
	versionNameFormat = "%012d-%016x"
	// incompleteName is the subdirectory of a running rebuild.
	incompleteName = "incomplete"
	// rebuildInterval separates the attempts on a failing disk.
	rebuildInterval = time.Second
	loadPageSize    = 1 << 20
)

type journalVersion struct {
	number uint64
	// storageID is the result of fileid.ComputeID for the marker of the original files.
	storageID uint64
}

func (j *Journal) getVersionPath(version journalVersion) string {
	return j.config.FS.PathJoin(j.config.Directory, fmt.Sprintf(versionNameFormat, version.number, version.storageID))
}

// findLatestVersion returns the zero value if there is none.
func (j *Journal) findLatestVersion() (latest journalVersion, _ error) {
	names, err := j.config.FS.List(j.config.Directory)
	if errors.Is(err, os.ErrNotExist) {
		return latest, nil
	}
	for _, name := range names {
		var version journalVersion
		_, err := fmt.Sscanf(name, versionNameFormat, &version.number, &version.storageID)
		if err == nil && version.number > latest.number {
			latest = version
		}
	}
	return latest, err
}

// IsCopy reports whether the journal's files are a copy, which may be older than its logs. It must precede OpenLog.
func (j *Journal) IsCopy() bool {
	latest, _ := j.findLatestVersion() // A journal that cannot be listed opens no log that depends on it.
	fs := j.config.FS
	return latest.number > 0 &&
		latest.storageID != fileid.ComputeID(fs, fs.PathJoin(j.getVersionPath(latest), MarkerName))
}

func (j *Journal) getStreamName(directory string) string {
	name, err := filepath.Rel(j.config.FS.PathDir(j.config.Directory), directory)
	if err != nil {
		return directory
	}
	return name
}

// loadIfNeeded treats a corrupt journal as empty, so that each log that depends on it is corrupt.
func (j *Journal) loadIfNeeded() error {
	j.loadSlot <- struct{}{}
	defer func() { <-j.loadSlot }()
	j.mu.Lock()
	isLoaded := j.isLoaded
	j.mu.Unlock()
	if isLoaded {
		return nil
	}
	streams := map[uint64]*stream{}
	latest, err := j.findLatestVersion()
	if err == nil && latest.number > 0 {
		err = readStreams(j.config.FS, j.getVersionPath(latest), streams)
	}
	if errors.Is(err, kv.ErrCorruption) || errors.Is(err, os.ErrNotExist) {
		j.config.Logger.Error("the journal is corrupt, and so is each log that depends on it", "error", err)
		clear(streams)
	} else if err != nil {
		return err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, name := range j.pinnedNames {
		pinStreams(streams, name)
	}
	maps.Copy(j.streams, streams)
	j.isLoaded = true
	return nil
}

// loadOrDiscard gives up an unreadable journal once each log has been opened without it, or deleted.
func (j *Journal) loadOrDiscard() error {
	loadErr := j.loadIfNeeded()
	if loadErr == nil {
		return nil
	}
	directories, err := j.config.ListLogs()
	j.mu.Lock()
	defer j.mu.Unlock()
	if err != nil || len(j.pinnedNames) > 0 ||
		slices.ContainsFunc(directories, func(path string) bool { return !j.hasStreamLocked(path) }) {
		return errors.Join(loadErr, err)
	}
	j.isLoaded = true
	return nil
}

func readStreams(fs vfs.FS, directory string, streams map[uint64]*stream) error {
	isDurable := false
	log, err := newLog(fs, directory, "read", func(log *Log) (err error) {
		isDurable, err = log.loadForReading()
		return err
	})
	if err != nil {
		return err
	}
	defer log.Close()
	for index := log.FirstIndex(); index <= log.LastIndex(); {
		entries, err := log.Entries(index, log.LastIndex()+1, loadPageSize)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			decoded, err := decodeJournalEntry(entry.Data)
			if err != nil {
				return err
			}
			decoded.applyTo(streams)
		}
		index += uint64(len(entries))
	}
	for _, loaded := range streams {
		loaded.isDurable, loaded.canReopen = isDurable, true
	}
	return nil
}

// findOperations returns the operations that follow the record that ends with link. j may be nil.
func (j *Journal) findOperations(link journalLink) ([]byte, error) {
	if link.streamID == 0 {
		return nil, nil
	}
	if j == nil {
		return nil, fmt.Errorf("%w: the log continues in the journal of its node", kv.ErrCorruption)
	}
	if err := j.loadIfNeeded(); err != nil {
		return nil, err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	switch found := j.streams[link.streamID]; {
	case found == nil:
		return nil, fmt.Errorf("%w: the log continues in stream %016x, which %s lacks",
			kv.ErrCorruption, link.streamID, j.config.Directory)
	case found.recordNumber > link.recordNumber:
		return nil, fmt.Errorf("%w: the log ends with record %d of stream %016x, expected at least %d",
			kv.ErrCorruption, link.recordNumber, link.streamID, found.recordNumber)
	case found.recordNumber < link.recordNumber:
		return nil, nil
	default:
		return slices.Clone(found.operations), nil
	}
}

// failLocked makes the logs sync their own files until the journal is rebuilt.
func (j *Journal) failLocked(cause error) {
	if j.isAvailable {
		j.isAvailable = false
		j.config.Logger.Error("the journal failed, and is rebuilt", "error", cause)
	}
}

func (j *Journal) startRebuildLocked() {
	if time.Now().Before(j.rebuildTime) {
		return
	}
	j.isBusy = true
	j.workers.Add(1)
	go func() {
		defer j.finishWork()
		err := callWithoutPanic(j.rebuild)
		j.mu.Lock()
		defer j.mu.Unlock()
		j.rebuildTime = time.Now().Add(rebuildInterval)
		if err != nil && !j.hasFailedRebuild {
			j.config.Logger.Warn("failed to rebuild the journal, so each log syncs its own files", "error", err)
		}
		j.isAvailable, j.hasFailedRebuild = err == nil, err != nil
		if err == nil {
			j.commit.markSnapshotsDurable()
		}
	}()
}

// rebuild writes all streams to the next version, and deletes the others.
func (j *Journal) rebuild() error {
	fs, c := j.config.FS, &j.commit
	_ = c.truncation.wait() // It concerns the previous version.
	c.truncation, c.snapshots, c.lastIndex, c.obsoleteIndex = nil, nil, 0, 0
	if previous := j.replaceLog(nil); previous != nil {
		_ = previous.Close()
	}
	if err := j.loadOrDiscard(); err != nil {
		return err
	}
	j.removeOrphanedStreams()
	version, err := j.findLatestVersion()
	if err != nil {
		return err
	}
	path := fs.PathJoin(j.config.Directory, incompleteName)
	if err := errors.Join(fs.MkdirAll(j.config.Directory, 0o750), fs.RemoveAll(path)); err != nil {
		return err
	}
	if err := atomicfile.SyncDirectory(fs, fs.PathDir(j.config.Directory)); err != nil {
		return err
	}
	log, err := CreateWithOptions(fs, path, OpenOptions{Journal: j})
	if err != nil {
		return err
	}
	j.replaceLog(log)
	j.mu.Lock()
	j.queueAllSnapshotsLocked()
	j.appendSnapshotsLocked(log, math.MaxInt)
	j.mu.Unlock()
	markerPath := fs.PathJoin(path, MarkerName)
	// ReserveBlocks also syncs the marker, so that the loss of this record is corruption.
	if err := errors.Join(log.Sync(), fileid.ReserveBlocks(fs, markerPath)); err != nil {
		return err
	}
	log.awaitBackgroundSteps()
	log.moveTo(j.getVersionPath(journalVersion{version.number + 1, fileid.ComputeID(fs, markerPath)}))
	if err := fs.Rename(path, log.directory); err != nil {
		return err
	}
	if err := atomicfile.SyncDirectory(fs, j.config.Directory); err != nil {
		return err
	}
	return j.removeVersionsExcept(fs.PathBase(log.directory))
}

func (j *Journal) replaceLog(next *Log) (previous *Log) {
	j.mu.Lock()
	defer j.mu.Unlock()
	previous, j.log = j.log, next
	return previous
}

// moveTo updates the paths of a log without background steps, whose directory is renamed.
func (l *Log) moveTo(directory string) {
	for i, path := range l.spares.paths {
		l.spares.paths[i] = directory + strings.TrimPrefix(path, l.directory)
	}
	l.directory = directory
}

func (j *Journal) removeVersionsExcept(keptName string) error {
	fs := j.config.FS
	names, err := fs.List(j.config.Directory)
	for _, name := range names {
		if name != keptName {
			_ = fs.RemoveAll(fs.PathJoin(j.config.Directory, name)) // A file that cannot be deleted only takes space.
		}
	}
	return errors.Join(err, atomicfile.SyncDirectory(fs, j.config.Directory))
}

// truncate frees the segments of log whose entries end by index.
func (j *Journal) truncate(log *Log, index uint64) error {
	j.removeOrphanedStreams()
	for hasMore := true; hasMore; hasMore = log.hasTruncatedSegment() {
		if err := log.Truncate(index); err != nil {
			return err
		}
	}
	return nil
}

// removeOrphanedStreams removes the streams of logs that were deleted without a successful Close.
func (j *Journal) removeOrphanedStreams() {
	var closed []*stream
	j.mu.Lock()
	for _, listed := range j.streams {
		if !listed.isOpen && !listed.isPinned {
			closed = append(closed, listed)
		}
	}
	j.mu.Unlock()
	fs := j.config.FS
	for _, candidate := range closed {
		path := fs.PathJoin(fs.PathDir(j.config.Directory), candidate.name)
		if _, err := fs.Stat(path); errors.Is(err, os.ErrNotExist) {
			j.mu.Lock()
			delete(j.streams, candidate.streamID)
			j.mu.Unlock()
		}
	}
}

// repairFiles rebuilds the journal if its files are damaged, which otherwise only the next process would find.
func (j *Journal) repairFiles(ctx context.Context, limiter *rate.Limiter) {
	if j == nil || j.isVerifying.Swap(true) {
		return
	}
	defer j.isVerifying.Store(false)
	j.mu.Lock()
	log, isAvailable := j.log, j.isAvailable
	j.mu.Unlock()
	if !isAvailable {
		return
	}
	err := log.VerifyFiles(ctx, limiter)
	j.mu.Lock()
	defer j.mu.Unlock()
	if (errors.Is(err, kv.ErrCorruption) || atomicfile.IsUnreadable(err)) && j.log == log {
		j.failLocked(err)
		j.rebuildTime = time.Time{}
		j.scheduleLocked()
	}
}
